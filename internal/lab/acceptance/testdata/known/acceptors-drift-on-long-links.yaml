# S15: was invalid for
name: campaign-110005961
controllers: 11
max_faults: 2
zones: 7
depth: 2
slots: 400
seed: 110005961
link: {rate_kbit_s: 10000, delay_ms: 10, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 96}
link_overrides:
    - {target: {all: true}, declared: true, delay_ms: 100}
    - {target: {random: 1}, declared: true, loss_percent: 2, burst_ms: 5}
proposals: {pattern: zipf, per_slot: 6, min_kw: 0, max_kw: 1000000, hold_until_lowered: true}
faults:
    - {at_slot: 37, offset_ms: random, action: clock_drift, target: {ids: [8, 4, 5]}, duration_ms: 2601, every_slots: 11, until_slot: 110, drift_ppm: 3156}
simulator: {clock_offset_ms: 0, fsync_ms: 0.1, recovery_slots: 12}
