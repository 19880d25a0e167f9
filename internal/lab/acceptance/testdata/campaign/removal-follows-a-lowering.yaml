# N894: a holder was removed while the floor awaited the census of a lowering.
name: feeders-700666
controllers: 6
max_faults: 1
zones: 2
depth: 2
slots: 640
seed: 700666
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 0, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 512}
link_overrides:
    - {target: {random: 1}, overhead_bytes: 120}
    - {target: {zone: random}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1, budget_per_slot: 32}
    - {target: {zone: random}, declared: true, loss_percent: 2, burst_ms: 5}
policy: {confirmation_count: 3}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 3, hold_until_lowered: true, active_slots: 8, gap_slots: 90, trend: falling, stagger_slots: 2, repeat_slots: 8}
faults:
    - {at_slot: 99, offset_ms: random, action: wrong_key, target: {zone: random}, duration_ms: 746}
    - {at_slot: 129, offset_ms: random, action: kill, target: {ids: [3]}, duration_ms: 2442, every_slots: 23, until_slot: 153, disk: old}
    - {at_slot: 132, offset_ms: random, action: wrong_key, target: {zone: random}, duration_ms: 2233, every_slots: 1, until_slot: 189}
    - {at_slot: 96, offset_ms: random, action: kill, target: {ids: [3]}, duration_ms: 9665, disk: old}
    - {at_slot: 146, offset_ms: random, action: power_loss, target: {ids: [1, 2]}, duration_ms: 439}
changes:
    - {at_slot: 94, remove: {role: acceptor, count: 1}, replace_acceptors: {role: acceptor, count: 2}}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12, second_source_lag_slots: 58}
