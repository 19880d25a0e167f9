# N402: load stayed shed at an expired order after repeated outages.
name: timed-order-among-outages
controllers: 13
max_faults: 3
zones: 6
depth: 2
slots: 640
seed: 39000205
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 512}
link_overrides:
    - {target: {all: true}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1, budget_per_slot: 64}
    - {target: {every: 6, offset: 4}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
    - {target: {random: 1}, loss_percent: 2, burst_ms: 5}
trunk_kbit_s: 2000
policy: {confirmation_count: 7, restore_only_on_release: true}
proposals: {pattern: zipf, per_slot: 10, min_kw: 0, max_kw: 1000000, slot_count: 160, hold_until_lowered: true, active_slots: 44, gap_slots: 2}
faults:
    - {at_slot: 215, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 300}
    - {at_slot: 225, offset_ms: random, action: disk_full, target: {ids: [10, 12, 3, 2, 0, 7]}, duration_ms: 623}
    - {at_slot: 229, action: kill, target: {ids: [10, 12, 3, 2, 0, 7]}, duration_ms: 100}
    - {at_slot: 86, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 300}
    - {at_slot: 92, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 245}
    - {at_slot: 98, offset_ms: random, action: kill, target: {role: acceptor, count: 2}, duration_ms: 3674, disk: keep}
    - {at_slot: 107, offset_ms: random, action: block, target: {random: 1}, site: 5}
    - {at_slot: 113, offset_ms: random, action: pause, target: {role: coordinator, count: 1}, duration_ms: 253}
    - {at_slot: 103, offset_ms: random, action: wrong_config, target: {role: relay, count: 6}, duration_ms: 3367, every_slots: 19, until_slot: 173}
    - {at_slot: 13, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 3566, every_slots: 17, until_slot: 89}
    - {at_slot: 13, offset_ms: random, action: block, target: {ids: [9]}, site: 5}
    - {at_slot: 14, offset_ms: random, action: link_change, target: {zone: random}, duration_ms: 796, every_slots: 17, until_slot: 35, link: {overhead_bytes: 18}}
    - {at_slot: 17, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 49, offset_ms: random, action: kill, target: {role: coordinator, count: 3}, duration_ms: 4345, disk: keep}
    - {at_slot: 204, offset_ms: random, action: wrong_config, target: {all: true}, duration_ms: 300}
    - {at_slot: 106, offset_ms: random, action: shutdown, target: {random: 1}, duration_ms: 6466}
    - {at_slot: 186, offset_ms: random, action: disk_full, target: {ids: [7, 5, 12, 6, 3, 1]}, duration_ms: 300}
    - {at_slot: 189, action: kill, target: {ids: [7, 5, 12, 6, 3, 1]}, duration_ms: 100}
    - {at_slot: 151, offset_ms: random, action: power_loss, target: {all: true}, duration_ms: 12, every_slots: 12, until_slot: 226}
    - {at_slot: 157, offset_ms: random, action: loss_burst, target: {random: 1}, duration_ms: 1819, every_slots: 16, until_slot: 163, direction: both, loss_percent: 78}
    - {at_slot: 192, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 1343058, slot_count: 7}
    - {at_slot: 156, offset_ms: random, action: disk_full, target: {ids: [3, 11, 8, 10, 5, 4, 9, 1, 6, 12, 0, 7]}, duration_ms: 6050}
    - {at_slot: 182, action: kill, target: {ids: [3, 11, 8, 10, 5, 4, 9, 1, 6, 12, 0, 7]}, duration_ms: 100}
    - {at_slot: 158, offset_ms: random, action: kill, target: {ids: [12, 10]}, duration_ms: 300, every_slots: 8, until_slot: 187, disk: old}
    - {at_slot: 166, offset_ms: random, action: pause, target: {role: acceptor, count: 13}, duration_ms: 975}
    - {at_slot: 231, offset_ms: random, action: shutdown, target: {all: true}, duration_ms: 1073}
    - {at_slot: 236, offset_ms: random, action: block, target: {ids: [2]}, every_slots: 3, until_slot: 236, site: 5}
    - {at_slot: 79, offset_ms: random, action: fsync_error, target: {ids: [1, 9, 11]}, duration_ms: 300}
    - {at_slot: 82, action: kill, target: {ids: [1, 9, 11]}, duration_ms: 100}
    - {at_slot: 221, offset_ms: random, action: isolate, target: {all: true}, duration_ms: 300, direction: both}
    - {at_slot: 52, offset_ms: random, action: kill, target: {random: 9}, duration_ms: 1009, disk: keep}
    - {at_slot: 52, offset_ms: random, action: pause, target: {ids: [11, 9, 5, 4, 1]}, duration_ms: 300}
    - {at_slot: 131, offset_ms: random, action: power_loss, target: {ids: [3, 5, 4, 9]}, duration_ms: 5207}
changes:
    - {at_slot: 30, policy: {min_hold_s: 0.5, restore_step_kw: 170280, restore_interval_s: 0.25}}
    - {at_slot: 128}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
