# The checker required the fall below an order that had expired before the mark of the preceding rise.
name: order-expires-before-a-mark
controllers: 6
max_faults: 1
zones: 3
depth: 2
slots: 170
seed: 18
link: {rate_kbit_s: 1000, delay_ms: 40, jitter_ms: 1, loss_percent: 0, budget_per_slot: 128}
policy: {min_hold_s: 20}
proposals: {pattern: all, slot_count: 1, active_slots: 1, gap_slots: 15, min_kw: 0, max_kw: 1000}
faults:
    - {at_slot: 104, offset_ms: random, action: order, target: {ids: [1]}, setpoint_kw: 371, slot_count: 8}
    - {at_slot: 107, offset_ms: random, action: order, target: {ids: [2]}, setpoint_kw: 812, slot_count: 2}
    - {at_slot: 109, offset_ms: random, action: order, target: {ids: [2]}, setpoint_kw: 617, slot_count: 1}
simulator: {clock_offset_ms: 0, fsync_ms: 1}
