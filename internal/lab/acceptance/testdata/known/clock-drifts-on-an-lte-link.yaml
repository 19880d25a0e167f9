# S15: was invalid for
name: campaign-edge-70034
controllers: 16
max_faults: 1
zones: 7
depth: 2
acceptor_timeout_ms: 0
slots: 400
seed: 70034
link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, budget_per_slot: 64, metered: false, edge: false}
link_overrides:
    - {target: {ids: [0, 2, 4, 7, 9, 11]}, declared: true, rate_kbit_s: 10000, delay_ms: 3, jitter_ms: 1, loss_percent: 0.1, budget_per_slot: 512, metered: false, edge: false}
proposals: {pattern: zipf, per_slot: 10, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 176, offset_ms: random, action: clock_drift, target: {ids: [6, 4]}, duration_ms: 7067, drift_ppm: -5597}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
