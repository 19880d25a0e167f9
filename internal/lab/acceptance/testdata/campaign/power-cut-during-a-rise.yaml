# The simulator lacked the node's boot check, so all sites took the output from before an applied rise for known, and load was restored without a release.
name: campaign-13000135
controllers: 8
max_faults: 3
zones: 2
depth: 2
slots: 400
seed: 13000135
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {zone: random}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1, budget_per_slot: 64}
    - {target: {all: true}, overhead_bytes: 120}
policy: {confirmation_count: 2, min_hold_s: 0.5, restore_only_on_release: true}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 12, active_slots: 10, gap_slots: 89, trend: distinct, repeat_slots: 1}
faults:
    - {at_slot: 9, action: coordinator_chain, duration_ms: 300, count: 4}
    - {at_slot: 100, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 1172, every_slots: 13, until_slot: 156, disk: old}
    - {at_slot: 100, offset_ms: random, action: power_loss, target: {random: 8}, duration_ms: 300, every_slots: 6, until_slot: 169}
    - {at_slot: 110, offset_ms: random, action: torn_write, target: {random: 1}, duration_ms: 1934}
    - {at_slot: 89, offset_ms: random, action: slow_disk, target: {role: relay, count: 1}, duration_ms: 300, fsync_ms: 77}
    - {at_slot: 197, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 199, offset_ms: random, action: block, target: {ids: [7]}, site: 6}
    - {at_slot: 99, offset_ms: random, action: fsync_error, target: {ids: [3, 2, 1, 6, 0, 5, 4]}, duration_ms: 306}
    - {at_slot: 102, action: kill, target: {ids: [3, 2, 1, 6, 0, 5, 4]}, duration_ms: 100}
    - {at_slot: 99, offset_ms: random, action: kill, target: {ids: [3]}, duration_ms: 5029, disk: old}
    - {at_slot: 101, offset_ms: random, action: partition, target: {role: coordinator, count: 1}, duration_ms: 300, direction: in}
    - {at_slot: 90, offset_ms: random, action: kill, target: {all: true}, duration_ms: 61, every_slots: 19, until_slot: 151, disk: keep}
    - {at_slot: 199, action: coordinator_chain, duration_ms: 300, count: 1}
    - {at_slot: 187, offset_ms: random, action: torn_write, target: {random: 3}, duration_ms: 1}
    - {at_slot: 86, offset_ms: random, action: partition, target: {zone: random}, duration_ms: 300, direction: out}
    - {at_slot: 93, action: coordinator_chain, duration_ms: 1, count: 3}
    - {at_slot: 43, offset_ms: random, action: link_change, target: {zone: random}, duration_ms: 8625, link: {rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}}
    - {at_slot: 52, offset_ms: random, action: kill, target: {ids: [3, 1, 2]}, duration_ms: 38, disk: empty}
    - {at_slot: 59, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 265}
    - {at_slot: 217, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 1432, disk: empty}
    - {at_slot: 108, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 189, offset_ms: random, action: fsync_error, target: {ids: [1, 0, 2, 4]}, duration_ms: 17}
    - {at_slot: 191, action: kill, target: {ids: [1, 0, 2, 4]}, duration_ms: 100}
    - {at_slot: 197, offset_ms: random, action: kill, target: {ids: [1, 3, 2]}, duration_ms: 2, disk: empty}
    - {at_slot: 202, offset_ms: random, action: bit_flip, target: {ids: [1, 3]}, count: 2}
    - {at_slot: 88, offset_ms: random, action: reorder, target: {role: relay, count: 3}, duration_ms: 300, reorder_percent: 60, reorder_ms: 95}
    - {at_slot: 98, offset_ms: random, action: pause, target: {all: true}, duration_ms: 71}
    - {at_slot: 108, offset_ms: random, action: disk_full, target: {ids: [1, 2, 3, 0, 5, 7, 6, 4]}, duration_ms: 1136}
    - {at_slot: 114, action: kill, target: {ids: [1, 2, 3, 0, 5, 7, 6, 4]}, duration_ms: 100}
    - {at_slot: 108, offset_ms: random, action: reorder, target: {random: 6}, duration_ms: 1253, reorder_percent: 11, reorder_ms: 4005}
    - {at_slot: 93, offset_ms: random, action: clock_step, target: {ids: [4, 0]}, duration_ms: 4029, every_slots: 24, until_slot: 94, step_ms: -1030}
    - {at_slot: 103, offset_ms: random, action: release, target: {random: 1}}
simulator: {clock_offset_ms: 0, fsync_ms: 4, recovery_slots: 12}
