# A false slowdown kept slots undecided for seconds after the fault.
name: campaign-130
controllers: 4
max_faults: 1
zones: 4
depth: 2
slots: 400
seed: 130
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 512}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 200, active_slots: 18, gap_slots: 3}
faults:
    - {at_slot: 76, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 300}
    - {at_slot: 54, offset_ms: random, action: pause, target: {role: relay, count: 1}, duration_ms: 1251, every_slots: 2, until_slot: 103}
    - {at_slot: 75, offset_ms: random, action: reorder, target: {zone: random}, duration_ms: 4551, every_slots: 7, until_slot: 101, reorder_percent: 95, reorder_ms: 2763}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
