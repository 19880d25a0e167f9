# T2: expected at most the budget of 48
name: offers-exceed-a-heads-budget
controllers: 35
max_faults: 3
zones: 3
depth: 2
slots: 400
seed: 3260
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0, budget_per_slot: 48}
link_overrides: [{target: {zone: random}, declared: true, delay_ms: 100}, {target: {every: 2, offset: 0}, declared: true, delay_ms: 25}]
proposals: {pattern: emergency, per_slot: 35, slot_count: 5, min_kw: 0, max_kw: 1000000, active_slots: 21, gap_slots: 11}
faults: []
simulator: {clock_offset_ms: 1, fsync_ms: 4}
