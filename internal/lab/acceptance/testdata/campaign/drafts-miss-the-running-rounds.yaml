# With 14 of 20 down, only rounds that got no draft had running coordinators.
name: drafts-miss-the-running-rounds
controllers: 20
max_faults: 1
zones: 5
slots: 130
seed: 1280
link: {rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 0}
proposals: {pattern: emergency, per_slot: 1, gap_slots: 1000, active_slots: 1}
simulator: {recovery_slots: 12, fsync_ms: 1}
max_excluded: 14
faults: [{at_slot: 10, offset_ms: random, action: kill, target: {ids: [14, 3, 13, 9, 7, 19, 5, 10, 2, 1, 18, 6, 15, 11]}}]
