# Coordinators had different last certificates in an outage, and so proposed different values until those expired.
name: feeders-400401
controllers: 3
max_faults: 1
zones: 2
depth: 2
slots: 760
seed: 400401
link: {rate_kbit_s: 10000, delay_ms: 10, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 96}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 7, active_slots: 189, gap_slots: 14, trend: distinct, stagger_slots: 37, repeat_slots: 5}
faults:
    - {at_slot: 95, offset_ms: random, action: pause, target: {ids: [1]}, duration_ms: 2985}
    - {at_slot: 93, offset_ms: random, action: power_loss, target: {ids: [0]}, duration_ms: 50, every_slots: 5, until_slot: 152}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
