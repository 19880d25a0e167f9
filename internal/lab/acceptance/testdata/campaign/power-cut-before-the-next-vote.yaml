# The acceptors logged a refusal only with their next vote. The power failed before that, and three of them stayed down.
name: power-cut-before-the-next-vote
controllers: 11
max_faults: 4
zones: 1
depth: 2
slots: 400
seed: 1138
link: {}
proposals: {pattern: emergency, per_slot: 2, min_kw: 0, max_kw: 1000000, slot_count: 16, hold_until_lowered: true, active_slots: 52, gap_slots: 9, trend: falling}
faults:
    - {at_slot: 94, offset_ms: random, action: shutdown, target: {ids: [9]}, duration_ms: 2707}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [0]}, duration_ms: 1533}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [1]}, duration_ms: 2954}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [2]}, duration_ms: 2111}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [3]}, duration_ms: 1450}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [4]}, duration_ms: 1727}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [5]}, duration_ms: 852}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [6]}, duration_ms: 993}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [7]}, duration_ms: 2689}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [8]}, duration_ms: 552}
    - {at_slot: 103, offset_ms: random, action: power_loss, target: {ids: [10]}, duration_ms: 1411}
    - {at_slot: 115, action: kill, target: {ids: [7, 6, 9]}}
simulator: {clock_offset_ms: 0.1, fsync_ms: 4, recovery_slots: 12}
