# The datagrams of fault-free slots exceeded the linear bound.
name: campaign-5000254
controllers: 1000
max_faults: 9
zones: 14
depth: 6
slots: 30
seed: 5000254
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 5, loss_percent: 1.5, duplicate_percent: 2, budget_per_slot: 128}
policy: {confirmation_count: 2, min_hold_s: 0.5}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 7}
simulator: {clock_offset_ms: 0, fsync_ms: 4, recovery_slots: 12}
