# The bound allowed a whole slow round trip on each side of the frame.
name: campaign-9158
controllers: 4
max_faults: 1
zones: 3
depth: 2
slots: 400
seed: 9158
link: {rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 2, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, delay_ms: 15}
    - {target: {every: 10, offset: 1}, declared: true, rate_kbit_s: 256}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 7}
faults:
    - {at_slot: 114, offset_ms: random, action: clock_step, target: {ids: [2]}, duration_ms: 1034, step_ms: 32}
simulator: {clock_offset_ms: 4, fsync_ms: 4, recovery_slots: 12}
