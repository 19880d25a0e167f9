# The collection was slightly late in many slots, and the pulls exceeded the linear cost bound.
name: campaign-9602473
controllers: 642
max_faults: 16
zones: 18
depth: 2
slots: 40
seed: 9602473
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 0, loss_percent: 1, duplicate_percent: 2, budget_per_slot: 128, burst_ms: 5}
link_overrides:
    - {target: {all: true}, declared: true, loss_percent: 2, budget_per_slot: 64, burst_ms: 0}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 66}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
