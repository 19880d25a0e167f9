# N147: three sites write in every slot, so the fourth kept an ended hold of a crashed one, and no load was restored.
name: stale-replica-prevents-fall
controllers: 4
max_faults: 1
zones: 1
slots: 1000
seed: 1
link: {rate_kbit_s: 512, delay_ms: 1, jitter_ms: 0, loss_percent: 0, budget_per_slot: 512}
proposals: {pattern: stages, per_slot: 3, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 1}
faults:
    - {at_slot: 60, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 10000, every_slots: 70, until_slot: 900}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
