# Two acceptors of the old committee are down, and t is 1. The round bound does not apply until the handover is complete.
name: handover-beyond-max-faults
controllers: 6
max_faults: 1
zones: 2
depth: 2
slots: 120
seed: 83001728
link: {}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 345600, hold_until_lowered: true, active_slots: 65, gap_slots: 44, trend: falling, repeat_slots: 44}
faults:
    - {at_slot: 49, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 2414}
    - {at_slot: 54, offset_ms: random, action: shutdown, target: {ids: [3]}, duration_ms: 6952}
    - {at_slot: 54, offset_ms: random, action: shutdown, target: {ids: [0]}, duration_ms: 9404}
changes:
    - {at_slot: 31, remove: {ids: [1, 3, 0]}}
simulator: {clock_offset_ms: 0.1, fsync_ms: 4, recovery_slots: 12}
