# A later round decided a roster that no announcer could fetch.
name: campaign-894
controllers: 21
max_faults: 3
zones: 12
depth: 2
slots: 400
seed: 894
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 0, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 96}
proposals: {pattern: stages, per_slot: 6, min_kw: 0, max_kw: 1000000, stage_count: 4, mean_hold_slots: 20}
faults:
    - {at_slot: 30, offset_ms: random, action: kill, target: {ids: [4, 5, 2]}, duration_ms: 300, every_slots: 12, until_slot: 94, disk: empty}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
