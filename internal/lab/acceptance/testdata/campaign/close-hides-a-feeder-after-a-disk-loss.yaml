# N971, a duplicate of N919: the totals had 0 kW while a feeder of a site with an empty disk was open.
name: close-hides-a-feeder-after-a-disk-loss
controllers: 4
max_faults: 1
zones: 4
depth: 2
slots: 400
seed: 971038
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 96}
policy: {confirmation_count: 3}
feeders: {max_per_site: 4, min_kw: 50000, max_kw: 350000, load_percent: 60, failed_percent: 2}
proposals: {pattern: emergency, per_slot: 4, min_kw: 0, max_kw: 1000000, slot_count: 8, active_slots: 94, gap_slots: 93, trend: rising, repeat_slots: 1}
faults:
    - {at_slot: 94, offset_ms: random, action: fsync_error, target: {ids: [0, 2, 1, 3]}, duration_ms: 1205}
    - {at_slot: 100, action: kill, target: {ids: [0, 2, 1, 3]}, duration_ms: 100}
    - {at_slot: 97, offset_ms: random, action: unblock, target: {ids: [2]}, site: 3}
    - {at_slot: 184, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 795, direction: out}
    - {at_slot: 187, offset_ms: random, action: reorder, target: {all: true}, duration_ms: 300, reorder_percent: 3, reorder_ms: 68}
    - {at_slot: 183, offset_ms: random, action: wrong_key, target: {role: relay, count: 1}, duration_ms: 3323, every_slots: 14, until_slot: 194}
    - {at_slot: 189, offset_ms: random, action: unblock, target: {ids: [1]}, site: 3}
    - {at_slot: 209, offset_ms: random, action: kill, target: {ids: [2]}, duration_ms: 3203, disk: empty}
    - {at_slot: 225, offset_ms: random, action: partition, target: {random: 4}, duration_ms: 53, direction: both}
    - {at_slot: 92, offset_ms: random, action: disk_full, target: {ids: [2, 0, 1]}, duration_ms: 752}
    - {at_slot: 97, action: kill, target: {ids: [2, 0, 1]}, duration_ms: 100}
    - {at_slot: 209, offset_ms: random, action: disk_full, target: {ids: [0, 2, 1]}, duration_ms: 2617}
    - {at_slot: 221, action: kill, target: {ids: [0, 2, 1]}, duration_ms: 100}
    - {at_slot: 169, offset_ms: random, action: reorder, target: {all: true}, duration_ms: 8329, reorder_percent: 96, reorder_ms: 2466}
    - {at_slot: 187, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 300, direction: both}
    - {at_slot: 193, offset_ms: random, action: partition, target: {role: coordinator, count: 3}, duration_ms: 610, direction: both}
    - {at_slot: 33, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 3, direction: in}
    - {at_slot: 85, action: isolate, target: {ids: [3]}, duration_ms: 4705}
    - {at_slot: 85, offset_ms: random, action: order, target: {ids: [3]}, setpoint_kw: 1668743, slot_count: 8}
    - {at_slot: 88, offset_ms: random, action: release, target: {ids: [1]}}
    - {at_slot: 91, offset_ms: random, action: block, target: {ids: [3]}, site: 3}
    - {at_slot: 95, offset_ms: random, action: unblock, target: {random: 1}, site: 3}
    - {at_slot: 52, action: link_change, target: {all: true}, duration_ms: 8569, link: {zone_delay_ms: 60}}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
