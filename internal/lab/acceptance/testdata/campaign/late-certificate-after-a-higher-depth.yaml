# N333: the checker limited a mark to the depth of the previous epoch.
name: campaign-87005109
controllers: 3
max_faults: 0
zones: 1
depth: 2
slots: 200
seed: 87005109
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 2, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, loss_percent: 2, burst_ms: 5}
    - {target: {random: 1}, declared: true, rate_kbit_s: 256}
    - {target: {random: 1}, overhead_bytes: 18}
policy: {confirmation_count: 3, restore_step_kw: 125636, restore_interval_s: 2}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 345600, active_slots: 7, gap_slots: 44, trend: equal, repeat_slots: 27}
faults:
    - {at_slot: 94, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 1476, every_slots: 1, until_slot: 116}
    - {at_slot: 56, action: coordinator_chain, duration_ms: 556, every_slots: 24, until_slot: 135, count: 1}
    - {at_slot: 50, offset_ms: random, action: clock_step, target: {ids: [2]}, duration_ms: 300, step_ms: 531}
    - {at_slot: 88, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 94, offset_ms: random, action: isolate, target: {role: acceptor, count: 1}, duration_ms: 3177, direction: both}
    - {at_slot: 44, offset_ms: random, action: disk_full, target: {ids: [1, 0]}, duration_ms: 459}
    - {at_slot: 47, action: kill, target: {ids: [1, 0]}, duration_ms: 100}
    - {at_slot: 46, offset_ms: random, action: kill, target: {role: relay, count: 1}, duration_ms: 578, disk: keep}
    - {at_slot: 51, offset_ms: random, action: torn_write, target: {role: relay, count: 1}, duration_ms: 8315}
    - {at_slot: 52, offset_ms: random, action: power_loss, target: {ids: [1]}, duration_ms: 1702}
    - {at_slot: 12, offset_ms: random, action: disk_full, target: {ids: [2]}, duration_ms: 1178}
    - {at_slot: 18, action: kill, target: {ids: [2]}, duration_ms: 100}
    - {at_slot: 111, offset_ms: random, action: power_loss, target: {ids: [1]}, duration_ms: 39}
changes:
    - {at_slot: 9, replace_acceptors: {role: acceptor, count: 1}, policy: {confirmation_count: 2, min_hold_s: 5}}
    - {at_slot: 98, max_excluded: 1, depth: 3}
simulator: {clock_offset_ms: 1, fsync_ms: 1}
