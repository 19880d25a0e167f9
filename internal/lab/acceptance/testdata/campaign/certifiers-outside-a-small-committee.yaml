# A committee of 5 took the roles, but the certifiers still came from the ring, which was down.
name: certifiers-outside-a-small-committee
controllers: 80
max_faults: 1
zones: 1
slots: 130
seed: 308
link_overrides: [{target: {all: true}, rate_kbit_s: 1000000, delay_ms: 0, jitter_ms: 0, loss_percent: 0}]
proposals: {pattern: stages, per_slot: 2, stage_count: 3, mean_hold_slots: 200}
simulator: {recovery_slots: 12, fsync_ms: 1}
max_excluded: 79
faults: [{at_slot: 10, offset_ms: random, action: kill, target: {ids: [74, 37, 56, 27, 15, 31, 16, 52, 6, 73, 60, 46, 24, 50, 71, 61, 17, 33, 41, 21, 14, 34, 72, 57, 63, 65, 64, 42, 12, 77, 9, 29, 58, 8, 20, 10, 51, 7, 55, 69, 67, 44, 76, 26, 54, 40, 66, 28, 48, 5, 79, 32, 22, 36, 78, 75, 53, 68, 39, 35, 30, 59, 19, 11, 25, 13, 47, 38, 43, 70, 49, 62, 45, 23, 18]}}]
