# A new acceptor restarted before it had a vote log. Its intact disk counted as lost, beside one that was.
name: new-acceptor-without-a-vote-log
controllers: 4
max_faults: 1
zones: 4
depth: 7
slots: 520
seed: 5000314
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 0, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 512, burst_ms: 5}
link_overrides:
    - {target: {every: 2, offset: 1}, declared: true, loss_percent: 2, burst_ms: 50}
proposals: {pattern: zipf, per_slot: 4, min_kw: 0, max_kw: 1000000, slot_count: 60}
faults:
    - {at_slot: 231, offset_ms: random, action: clock_drift, target: {ids: [0]}, duration_ms: 2, drift_ppm: 12789}
    - {at_slot: 234, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 1327}
    - {at_slot: 192, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 3989}
    - {at_slot: 76, offset_ms: random, action: partition, target: {role: acceptor, count: 3}, duration_ms: 4754, direction: out}
    - {at_slot: 2, offset_ms: random, action: clock_drift, target: {ids: [0]}, duration_ms: 4, drift_ppm: 273}
    - {at_slot: 24, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 300, disk: old}
    - {at_slot: 110, offset_ms: random, action: block, target: {random: 1}, site: 2}
    - {at_slot: 116, offset_ms: random, action: unblock, target: {random: 1}, every_slots: 8, until_slot: 159, site: 2}
    - {at_slot: 127, offset_ms: random, action: fsync_error, target: {ids: [2]}, duration_ms: 300}
    - {at_slot: 130, action: kill, target: {ids: [2]}, duration_ms: 100}
    - {at_slot: 89, action: coordinator_chain, duration_ms: 300, every_slots: 22, until_slot: 109, count: 1}
    - {at_slot: 75, offset_ms: random, action: pause, target: {role: relay, count: 2}, duration_ms: 2357}
    - {at_slot: 79, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 269, every_slots: 18, until_slot: 150, direction: in}
    - {at_slot: 54, offset_ms: random, action: pause, target: {random: 3}, duration_ms: 7291}
    - {at_slot: 70, action: coordinator_chain, duration_ms: 8848, count: 3}
    - {at_slot: 70, offset_ms: random, action: clock_drift, target: {ids: [0]}, duration_ms: 8379, drift_ppm: -5193}
    - {at_slot: 8, action: coordinator_chain, duration_ms: 853, count: 1}
    - {at_slot: 17, offset_ms: random, action: fsync_error, target: {ids: [1, 0, 2, 3]}, duration_ms: 300}
    - {at_slot: 20, action: kill, target: {ids: [1, 0, 2, 3]}, duration_ms: 100}
    - {at_slot: 18, action: coordinator_chain, duration_ms: 3477, every_slots: 8, until_slot: 68, count: 2}
    - {at_slot: 209, offset_ms: random, action: slow_disk, target: {random: 3}, duration_ms: 2547, every_slots: 16, until_slot: 214, fsync_ms: 14}
    - {at_slot: 73, offset_ms: random, action: wrong_key, target: {random: 2}, duration_ms: 300}
    - {at_slot: 234, offset_ms: random, action: block, target: {random: 1}, site: 2}
    - {at_slot: 236, offset_ms: random, action: reorder, target: {random: 1}, duration_ms: 2038, reorder_percent: 3, reorder_ms: 82}
    - {at_slot: 236, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 203, every_slots: 16, until_slot: 236}
    - {at_slot: 236, offset_ms: random, action: kill, target: {role: coordinator, count: 1}, duration_ms: 234, every_slots: 20, until_slot: 236, disk: keep}
    - {at_slot: 236, offset_ms: random, action: partition, target: {all: true}, duration_ms: 300, direction: both}
    - {at_slot: 236, offset_ms: random, action: fsync_error, target: {ids: [2]}, duration_ms: 4335}
    - {at_slot: 255, action: kill, target: {ids: [2]}, duration_ms: 100}
    - {at_slot: 145, offset_ms: random, action: unblock, target: {ids: [2]}, site: 2}
    - {at_slot: 66, offset_ms: random, action: pause, target: {ids: [0]}, duration_ms: 9983}
    - {at_slot: 26, offset_ms: random, action: reorder, target: {random: 1}, duration_ms: 300, reorder_percent: 54, reorder_ms: 2541}
    - {at_slot: 26, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 1466, disk: empty}
    - {at_slot: 58, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 300, every_slots: 18, until_slot: 87, disk: empty}
changes:
    - {at_slot: 23, replace_acceptors: {role: acceptor, count: 1}}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
