# The checker rejected a slot that continues a minority's vote.
name: campaign-3168
controllers: 16
max_faults: 6
zones: 15
depth: 2
slots: 400
seed: 3168
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 0, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 512}
proposals: {pattern: stages, per_slot: 11, min_kw: 0, max_kw: 1000000, stage_count: 2, mean_hold_slots: 1, active_slots: 5, gap_slots: 2}
faults:
    - {at_slot: 138, offset_ms: random, action: disk_full, target: {ids: [6, 2, 4, 3, 13, 0, 8, 5, 9, 10, 7, 1, 11, 15, 12]}, duration_ms: 5264}
    - {at_slot: 161, action: kill, target: {ids: [6, 2, 4, 3, 13, 0, 8, 5, 9, 10, 7, 1, 11, 15, 12]}, duration_ms: 100}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
