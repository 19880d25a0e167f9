# N330: the last step of a restoration waited for a census that states a restarted site.
name: campaign-87001449
controllers: 8
max_faults: 3
zones: 4
depth: 2
slots: 130
seed: 87001449
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 2, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
policy: {confirmation_count: 3, restore_step_kw: 184822, restore_interval_s: 2, restore_only_on_release: true}
proposals: {pattern: emergency, per_slot: 8, min_kw: 0, max_kw: 1000000, slot_count: 130, active_slots: 12, gap_slots: 61, trend: distinct, repeat_slots: 34}
faults:
    - {at_slot: 70, offset_ms: random, action: disk_full, target: {ids: [0, 1]}, duration_ms: 300}
    - {at_slot: 73, action: kill, target: {ids: [0, 1]}, duration_ms: 100}
    - {at_slot: 77, offset_ms: random, action: order, target: {ids: [7]}, setpoint_kw: 0}
    - {at_slot: 62, offset_ms: random, action: order, target: {ids: [5]}, every_slots: 17, until_slot: 101, setpoint_kw: 776719, slot_count: 2}
    - {at_slot: 62, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 4140}
    - {at_slot: 60, offset_ms: random, action: partition, target: {role: relay, count: 1}, duration_ms: 167, every_slots: 1, until_slot: 121, direction: both}
simulator: {clock_offset_ms: 1, fsync_ms: 1}
