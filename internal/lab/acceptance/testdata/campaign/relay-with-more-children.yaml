# A relay with more children than its head forwarded the highest offer after the deadline of the head.
name: campaign-503091
controllers: 28
max_faults: 10
zones: 19
depth: 2
slots: 400
seed: 503091
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
link_overrides:
    - {target: {all: true}, declared: true, rate_kbit_s: 64, budget_per_slot: 16}
    - {target: {all: true}, declared: true, rate_kbit_s: 256, budget_per_slot: 32}
    - {target: {random: 1}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
proposals: {pattern: zipf, per_slot: 18, min_kw: 0, max_kw: 1000000, slot_count: 4, active_slots: 55, gap_slots: 8}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
