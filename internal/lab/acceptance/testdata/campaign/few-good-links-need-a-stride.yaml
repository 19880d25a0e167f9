# An instance in every slot overloaded the few links that can take roles.
# Seed 12001491 with a quarter of its controllers, and without its faults.
name: campaign-12001491
controllers: 190
max_faults: 16
zones: 17
depth: 2
slots: 130
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128, burst_ms: 5}
link_overrides:
    - {target: {all: true}, declared: true, rate_kbit_s: 64}
    - {target: {every: 9, offset: 2}, declared: true, rate_kbit_s: 256, budget_per_slot: 64}
    - {target: {random: 19}, rate_kbit_s: 64}
policy: {confirmation_count: 3}
proposals: {pattern: emergency, per_slot: 94, min_kw: 0, max_kw: 1000000, slot_count: 6, active_slots: 12, gap_slots: 78, trend: distinct, stagger_slots: 6, repeat_slots: 12}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
