# An absent site's unstored write prevented every fall, because the state did not list its value.
# Site 1 writes a hold in slot 154. Its replicas are 3, 5 and 7.
name: unstored-hold-prevents-fall
controllers: 8
max_faults: 2
zones: 7
depth: 2
slots: 400
seed: 53000497
link: {rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 5, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 96}
proposals: {pattern: emergency, per_slot: 5, min_kw: 0, max_kw: 1000000, slot_count: 345600, hold_until_lowered: true, active_slots: 12, gap_slots: 71, trend: falling, repeat_slots: 12}
faults:
    - {at_slot: 148, action: isolate, target: {ids: [3, 5]}, duration_ms: 4000}
    - {at_slot: 163, action: isolate, target: {ids: [1, 7]}, duration_ms: 18000}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
