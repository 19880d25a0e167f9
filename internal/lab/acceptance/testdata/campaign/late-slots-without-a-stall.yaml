# Slots were decided too late for leases, but no link test started.
name: campaign-7896
controllers: 3
max_faults: 1
zones: 1
depth: 7
slots: 400
seed: 7896
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 2, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}
    - {target: {every: 2, offset: 1}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, slot_count: 1}
faults:
    - {at_slot: 123, offset_ms: random, action: link_change, target: {random: 2}, link: {delay_ms: 100}}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
