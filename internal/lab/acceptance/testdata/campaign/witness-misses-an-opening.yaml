# A witness that had missed slots reported its outdated copy of 0 kW.
name: witness-misses-an-opening
controllers: 3
max_faults: 1
zones: 2
depth: 2
slots: 400
seed: 1200145
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, declared: true, rate_kbit_s: 256, budget_per_slot: 32}
    - {target: {random: 1}, declared: true, loss_percent: 2, burst_ms: 50}
policy: {confirmation_count: 2, absent_hold_timeout_s: 8}
feeders: {max_per_site: 1, min_kw: 166666, max_kw: 1166665, rotation_period_ms: 20000, load_percent: 30}
proposals: {pattern: emergency, per_slot: 2, min_kw: 0, max_kw: 1000000, slot_count: 137, hold_until_lowered: true, active_slots: 12, gap_slots: 98, trend: rising}
faults:
    - {at_slot: 57, offset_ms: random, action: wrong_key, target: {random: 2}, duration_ms: 3992, every_slots: 22, until_slot: 92}
    - {at_slot: 79, offset_ms: random, action: order, target: {ids: [0]}, setpoint_kw: 58210, slot_count: 63}
    - {at_slot: 50, offset_ms: random, action: order, target: {random: 1}, every_slots: 24, until_slot: 81, setpoint_kw: 385229}
    - {at_slot: 56, offset_ms: random, action: order, target: {random: 1}, every_slots: 23, until_slot: 123, setpoint_kw: 0, slot_count: 74}
    - {at_slot: 88, action: pause, target: {ids: [1]}, duration_ms: 9833}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
