# After the step back, the output of a slot that had not begun was valid.
name: campaign-6992
controllers: 3
max_faults: 1
zones: 3
depth: 2
slots: 400
seed: 6992
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {zone: random}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1, budget_per_slot: 64}
    - {target: {all: true}, declared: true, delay_ms: 25, budget_per_slot: 32}
proposals: {pattern: stages, per_slot: 3, min_kw: 0, max_kw: 1000000, stage_count: 3, mean_hold_slots: 1, slot_count: 55}
faults:
    - {at_slot: 16, offset_ms: random, action: isolate, target: {random: 2}, duration_ms: 7196, direction: out}
    - {at_slot: 16, offset_ms: random, action: clock_step, target: {ids: [0]}, duration_ms: 82, every_slots: 12, until_slot: 22, step_ms: 104}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
