# An acceptor on a busy, narrow link could not renew its frame, with max_faults controllers dead.
name: frame-renewal-on-narrow-links
controllers: 22
max_faults: 8
max_excluded: 8
zones: 5
depth: 2
slots: 400
seed: 9501923
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 0, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 96}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 92, offset_ms: random, action: kill, target: {ids: [10, 6, 17, 14, 0, 3, 12, 9]}}
    - {at_slot: 41, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 280477, slot_count: 7}
    - {at_slot: 64, offset_ms: random, action: unblock, target: {ids: [5]}, site: 8}
    - {at_slot: 69, offset_ms: random, action: link_change, target: {ids: [2, 17, 1, 8, 9, 20, 3, 18, 7, 10, 14, 0, 19, 5, 15, 16, 11, 6, 12]}, link: {rate_kbit_s: 64}}
    - {at_slot: 80, offset_ms: random, action: kill, target: {ids: [14]}, duration_ms: 705, disk: old}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
