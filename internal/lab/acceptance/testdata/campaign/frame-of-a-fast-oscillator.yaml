# After its fast oscillator was corrected, a controller applied slots early by a frame that had drifted with it.
name: campaign-101419
controllers: 6
max_faults: 2
zones: 1
depth: 2
slots: 400
seed: 101419
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 96}
proposals: {pattern: zipf, per_slot: 2, min_kw: 0, max_kw: 1000000, active_slots: 49, gap_slots: 112}
faults:
    - {at_slot: 26, offset_ms: random, action: wrong_config, target: {random: 3}, duration_ms: 5581, every_slots: 1, until_slot: 80}
    - {at_slot: 56, offset_ms: random, action: clock_drift, target: {ids: [3, 1]}, duration_ms: 6158, drift_ppm: 7865}
simulator: {clock_offset_ms: 4, fsync_ms: 0.1, recovery_slots: 12}
