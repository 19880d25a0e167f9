# CF5: too much load is shed
name: campaign-9200555
controllers: 9
max_faults: 4
zones: 1
depth: 2
slots: 400
seed: 9200555
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: stages, per_slot: 3, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 20, slot_count: 7}
faults:
    - {at_slot: 139, offset_ms: random, action: kill, target: {ids: [8, 4, 3, 0]}, duration_ms: 463, every_slots: 10, until_slot: 209, disk: old}
    - {at_slot: 128, offset_ms: random, action: torn_write, target: {all: true}, duration_ms: 392, every_slots: 6, until_slot: 161}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
