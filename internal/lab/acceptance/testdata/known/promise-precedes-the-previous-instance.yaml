# T1: decided in round 3
controllers: 21
max_faults: 6
zones: 3
slots: 60
seed: 151
link: {rate_kbit_s: 512, delay_ms: 100, jitter_ms: 2, loss_percent: 0, budget_per_slot: 128}
link_overrides: [{target: {every: 2}, declared: true, delay_ms: 25}]
proposals: {pattern: emergency, per_slot: 21, slot_count: 5, active_slots: 21, gap_slots: 11}
faults: [{at_slot: 11, offset_ms: random, action: kill, target: {random: 6}, duration_ms: 4355}, {at_slot: 70, offset_ms: random, action: kill, target: {random: 2}, duration_ms: 975}]
simulator: {clock_offset_ms: 0.1, fsync_ms: 1}
