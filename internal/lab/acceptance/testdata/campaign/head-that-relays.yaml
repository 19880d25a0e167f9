# A head that was also a relay was sent more than its budget of 32.
name: campaign-503248
controllers: 21
max_faults: 5
zones: 20
depth: 2
slots: 400
seed: 503248
link: {rate_kbit_s: 10000, delay_ms: 10, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
link_overrides:
    - {target: {all: true}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1, budget_per_slot: 32}
    - {target: {random: 1}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}
trunk_kbit_s: 1000
proposals: {pattern: stages, per_slot: 15, min_kw: 0, max_kw: 1000000, stage_count: 3, mean_hold_slots: 1}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
