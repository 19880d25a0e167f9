# A certifier without decisions repeated the roster in force, so the committee never took the roles.
name: repeated-draft-hides-a-failed-ring
controllers: 76
max_faults: 6
zones: 1
slots: 130
seed: 689
link: {rate_kbit_s: 512, delay_ms: 10}
proposals: {pattern: single, slot_count: 8}
simulator: {recovery_slots: 12, fsync_ms: 1}
max_excluded: 58
faults: [{at_slot: 10, offset_ms: random, action: kill, target: {ids: [75, 74, 73, 72, 71, 70, 69, 68, 67, 66, 65, 64, 63, 62, 61, 60, 59, 58, 57, 56, 55, 54, 53, 52, 51, 50, 49, 48, 47, 46, 45, 44, 43, 42, 41, 40, 39, 38, 37, 36, 35, 34, 33, 32, 31, 30, 29, 28, 27, 26, 25, 24, 23, 22, 21, 20, 19, 18]}}]
