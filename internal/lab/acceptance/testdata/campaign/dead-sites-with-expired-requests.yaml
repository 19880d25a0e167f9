# The output stopped falling after max_faults controllers with short, changing requests had died.
name: dead-sites-with-expired-requests
controllers: 27
max_faults: 12
zones: 4
depth: 2
slots: 400
seed: 43000723
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 0, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 96}
link_overrides:
    - {target: {random: 3}, declared: true, rate_kbit_s: 128, budget_per_slot: 32}
    - {target: {every: 7, offset: 1}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1, budget_per_slot: 32}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 2}
faults:
    - {at_slot: 108, offset_ms: random, action: kill, target: {ids: [2, 20, 0, 4, 23, 1, 24, 12, 22, 21, 5, 18]}}
simulator: {clock_offset_ms: 0, fsync_ms: 0.1, recovery_slots: 12}
