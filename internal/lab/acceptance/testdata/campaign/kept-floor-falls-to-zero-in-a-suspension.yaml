# A coordinator panicked when it lowered a kept floor a second time, after a census had lowered that to 0.
name: feeders-700674
controllers: 9
max_faults: 2
zones: 3
depth: 1
slots: 400
seed: 700674
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
policy: {confirmation_count: 6, min_hold_s: 5, order_mode: add}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, slot_count: 6}
faults:
    - {at_slot: 156, offset_ms: random, action: fsync_error, target: {ids: [8, 1, 7, 3, 6, 5, 4]}, duration_ms: 402}
    - {at_slot: 159, action: kill, target: {ids: [8, 1, 7, 3, 6, 5, 4]}, duration_ms: 100}
    - {at_slot: 121, offset_ms: random, action: fsync_error, target: {ids: [2, 5, 6, 4]}, duration_ms: 9882}
    - {at_slot: 162, action: kill, target: {ids: [2, 5, 6, 4]}, duration_ms: 100}
simulator: {clock_offset_ms: 0, fsync_ms: 0.1, recovery_slots: 12}
