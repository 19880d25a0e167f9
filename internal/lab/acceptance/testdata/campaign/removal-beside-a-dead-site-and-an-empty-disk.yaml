# N103: a dead site and an empty disk prevented every fall, and a change.
name: removal-beside-a-dead-site-and-an-empty-disk
controllers: 9
max_faults: 2
zones: 3
depth: 2
slots: 640
seed: 7201222
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: emergency, per_slot: 7, min_kw: 0, max_kw: 1000000, slot_count: 345600, active_slots: 141, gap_slots: 6, trend: equal, stagger_slots: 2, repeat_slots: 1}
faults:
    - {at_slot: 106, offset_ms: random, action: kill, target: {ids: [7]}, duration_ms: 300, disk: empty}
    - {at_slot: 105, offset_ms: random, action: power_loss, target: {ids: [0, 4, 8, 1, 5, 2]}, duration_ms: 7765}
    - {at_slot: 72, action: kill, target: {ids: [4]}}
changes:
    - {at_slot: 104, remove: {random: 3}, replace_acceptors: {role: acceptor, count: 3}}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
