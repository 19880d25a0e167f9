# promise 2, slot 139: too much load is shed: the output is 511705 kW, expected at most 510846 kW; the standing requests give 447145 to 510846 kW, the last setpoint 372712 to 372712 kW, the order 0 to 0 kW, and the slot's proposals 372712 kW
name: campaign-890166
controllers: 23
max_faults: 3
zones: 15
depth: 2
slots: 400
seed: 890166
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: emergency, per_slot: 23, min_kw: 0, max_kw: 1000000, slot_count: 345600, hold_until_lowered: true, active_slots: 157, gap_slots: 26, trend: falling, repeat_slots: 6}
faults:
    - {at_slot: 99, offset_ms: random, action: power_loss, target: {role: coordinator, count: 3}, duration_ms: 228, every_slots: 4, until_slot: 171}
    - {at_slot: 120, offset_ms: random, action: kill, target: {ids: [1, 20]}, duration_ms: 7013, every_slots: 1, until_slot: 168, disk: empty}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
