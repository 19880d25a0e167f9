# N400: a hold that ended just after an order was restored without another command.
name: hold-ends-just-after-an-order
controllers: 4
max_faults: 1
zones: 2
depth: 5
slots: 400
seed: 92000207
link: {rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, overhead_bytes: 18}
trunk_kbit_s: 1000
policy: {confirmation_count: 4, restore_step_kw: 601158, restore_interval_s: 2, restore_only_on_release: true}
proposals: {pattern: emergency, per_slot: 4, min_kw: 0, max_kw: 1000000, slot_count: 2, hold_until_lowered: true, active_slots: 50, gap_slots: 47, trend: equal}
faults:
    - {at_slot: 105, offset_ms: random, action: maintenance, target: {random: 1}, duration_ms: 383}
    - {at_slot: 145, offset_ms: random, action: disk_full, target: {ids: [3, 2]}, duration_ms: 25}
    - {at_slot: 147, action: kill, target: {ids: [3, 2]}, duration_ms: 100}
    - {at_slot: 8, offset_ms: random, action: disk_full, target: {ids: [2, 1]}, duration_ms: 300}
    - {at_slot: 11, action: kill, target: {ids: [2, 1]}, duration_ms: 100}
    - {at_slot: 97, offset_ms: random, action: maintenance, target: {zone: random}, duration_ms: 4, every_slots: 3, until_slot: 111}
    - {at_slot: 211, offset_ms: random, action: isolate, target: {random: 4}, duration_ms: 237, direction: both}
    - {at_slot: 22, action: order, target: {random: 1}, every_slots: 10, until_slot: 270, setpoint_kw: 0}
simulator: {clock_offset_ms: 0, fsync_ms: 0.1, recovery_slots: 12}
