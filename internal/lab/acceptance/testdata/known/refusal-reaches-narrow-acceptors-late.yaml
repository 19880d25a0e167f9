# T1: and no datagram lost or late
name: feeders-301994
controllers: 10
max_faults: 2
zones: 2
depth: 2
slots: 400
seed: 301994
link: {rate_kbit_s: 10000, delay_ms: 0, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 96, burst_ms: 20}
link_overrides:
    - {target: {zone: random}, declared: true, rate_kbit_s: 64, budget_per_slot: 64}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 6, active_slots: 30, gap_slots: 66, trend: falling, repeat_slots: 29}
simulator: {clock_offset_ms: 0, fsync_ms: 4, recovery_slots: 12}
