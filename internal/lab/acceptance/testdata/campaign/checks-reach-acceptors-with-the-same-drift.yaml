# The first two checks of a drifting acceptor go to acceptors with the same drift.
name: checks-reach-acceptors-with-the-same-drift
controllers: 12
max_faults: 3
zones: 3
depth: 2
slots: 70
seed: 109
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 2, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, declared: true, budget_per_slot: 64, overhead_bytes: 56}
    - {target: {all: true}, declared: true, rate_kbit_s: 64}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 1, hold_until_lowered: true}
faults: [{at_slot: 17, offset_ms: random, action: clock_drift, target: {ids: [7, 8, 4, 9]}, duration_ms: 7699, drift_ppm: 10723}]
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
