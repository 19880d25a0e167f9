# T1: had not decided at
name: empty-disk-during-a-partition
controllers: 3
max_faults: 1
zones: 3
depth: 2
slots: 220
seed: 235096
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
policy: {confirmation_count: 3, min_hold_s: 5, absent_hold_timeout_s: 8}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 345600, hold_until_lowered: true, active_slots: 2, gap_slots: 40, trend: rising, stagger_slots: 5, repeat_slots: 19}
faults:
    - {at_slot: 121, offset_ms: random, action: partition, target: {ids: [2]}, duration_ms: 9374, direction: both}
    - {at_slot: 145, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 319, disk: empty}
changes:
    - {at_slot: 66, max_faults: 1}
    - {at_slot: 109, links: [{target: {random: 2}, rate_kbit_s: 64}]}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
