# The roster alternated between the acceptors' slowdown and none.
name: campaign-6932
controllers: 5
max_faults: 2
zones: 3
depth: 2
slots: 400
seed: 6932
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 512}
policy: {confirmation_count: 5, min_hold_s: 5, restore_only_on_release: true}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 5, offset_ms: random, action: reorder, target: {random: 2}, duration_ms: 300, reorder_percent: 3, reorder_ms: 20}
    - {at_slot: 9, action: coordinator_chain, duration_ms: 9980, count: 3}
    - {at_slot: 21, offset_ms: random, action: kill, target: {ids: [0, 1]}, duration_ms: 6287, every_slots: 9, until_slot: 71, disk: old}
    - {at_slot: 53, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 37, offset_ms: random, action: disk_full, target: {ids: [3, 1, 0, 2, 4]}, duration_ms: 1844}
    - {at_slot: 46, action: kill, target: {ids: [3, 1, 0, 2, 4]}, duration_ms: 100}
    - {at_slot: 113, offset_ms: random, action: kill, target: {random: 5}, duration_ms: 631, disk: keep}
    - {at_slot: 194, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 2, disk: empty}
    - {at_slot: 197, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 5, every_slots: 16, until_slot: 236, disk: keep}
    - {at_slot: 66, offset_ms: random, action: bit_flip, target: {ids: [0, 1]}, every_slots: 8, until_slot: 92, count: 7}
    - {at_slot: 112, offset_ms: random, action: link_change, target: {all: true}, link: {delay_ms: 50}}
    - {at_slot: 190, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 682, every_slots: 10, until_slot: 236}
    - {at_slot: 195, offset_ms: random, action: disk_full, target: {ids: [2, 4, 0, 3, 1]}, duration_ms: 8444}
    - {at_slot: 230, action: kill, target: {ids: [2, 4, 0, 3, 1]}, duration_ms: 100}
    - {at_slot: 83, offset_ms: random, action: slow_disk, target: {role: acceptor, count: 1}, duration_ms: 300, fsync_ms: 621}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
