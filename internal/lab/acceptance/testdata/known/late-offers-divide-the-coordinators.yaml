# N1090: was disarmed for
# The cause of seed 1201382, with more late links and writers, and without its faults.
name: late-offers-divide-the-coordinators
controllers: 13
max_faults: 2
zones: 7
slots: 200
link: {rate_kbit_s: 10000, delay_ms: 10, jitter_ms: 5, loss_percent: 0, budget_per_slot: 96}
link_overrides:
    - {target: {every: 3, offset: 0}, delay_ms: 15}
proposals: {pattern: zipf, per_slot: 4, zipf_exponent: 1.01, slot_count: 2}
simulator: {clock_offset_ms: 4, fsync_ms: 0.1, recovery_slots: 190}
