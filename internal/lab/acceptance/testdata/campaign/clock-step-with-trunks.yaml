# The schedule's allowance for trunks widened the clock bound beyond what the round trips needed.
name: campaign-33178
controllers: 20
max_faults: 9
zones: 14
depth: 2
slots: 400
seed: 33178
link: {rate_kbit_s: 10000, delay_ms: 0, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 128, burst_ms: 5}
link_overrides:
    - {target: {all: true}, declared: true, budget_per_slot: 32, overhead_bytes: 120}
    - {target: {zone: random}, declared: true, overhead_bytes: 56}
trunk_kbit_s: 1000
proposals: {pattern: stages, per_slot: 4, min_kw: 0, max_kw: 1000000, stage_count: 3, mean_hold_slots: 1, slot_count: 4}
faults:
    - {at_slot: 55, offset_ms: random, action: clock_step, target: {ids: [5, 14, 6, 2, 16, 4, 19, 7, 17]}, duration_ms: 7083, every_slots: 12, until_slot: 67, step_ms: -19}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
