# N146: only site 3 gets the mark of an order and applies it. It then loses its disk, which ended the minimum hold.
name: applied-rise-is-forgotten
controllers: 5
max_faults: 1
zones: 5
depth: 2
slots: 120
seed: 7
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0, budget_per_slot: 128}
policy: {min_hold_s: 20}
proposals: {pattern: zipf, per_slot: 3, min_kw: 0, max_kw: 1000}
faults:
    - {at_slot: 39, offset_ms: 100, action: order, target: {ids: [3]}, setpoint_kw: 500000, slot_count: 2}
    - {at_slot: 40, offset_ms: 100, action: kill, target: {ids: [0, 1, 2, 4]}, duration_ms: 2000}
    - {at_slot: 45, action: kill, target: {ids: [3]}, duration_ms: 300, disk: empty}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
