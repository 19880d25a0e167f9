# One timeout beyond max_excluded kept most of the dead listed, and returned the roles to them.
name: partial-draft-under-committee-roles
controllers: 87
max_faults: 4
zones: 1
slots: 130
seed: 487
link: {loss_percent: 0}
proposals: {pattern: stages, per_slot: 2, stage_count: 3, mean_hold_slots: 200}
simulator: {recovery_slots: 12, fsync_ms: 1}
max_excluded: 73
faults: [{at_slot: 10, offset_ms: random, action: kill, target: {ids: [30, 35, 48, 42, 28, 66, 39, 23, 72, 21, 36, 16, 82, 25, 34, 47, 18, 75, 29, 68, 53, 79, 17, 49, 69, 46, 59, 44, 60, 14, 15, 74, 52, 33, 13, 32, 27, 61, 57, 20, 71, 51, 31, 45, 85, 24, 86, 19, 50, 81, 64, 67, 65, 78, 83, 12, 73, 77, 26, 58, 54, 84, 63, 43, 56, 11, 40, 37, 80, 22, 38, 76, 55]}}]
