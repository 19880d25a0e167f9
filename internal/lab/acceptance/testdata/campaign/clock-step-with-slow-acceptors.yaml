# An acceptor's stepped clock widened its own frame, and so its bound.
name: campaign-3617
controllers: 11
max_faults: 3
zones: 6
depth: 7
slots: 400
seed: 3617
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 0, loss_percent: 1, duplicate_percent: 2, budget_per_slot: 96}
link_overrides:
    - {target: {zone: random}, delay_ms: 50}
    - {target: {random: 2}, delay_ms: 50}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, hold_until_lowered: true, active_slots: 27, gap_slots: 8}
faults:
    - {at_slot: 51, offset_ms: random, action: clock_step, target: {ids: [3, 5, 10]}, duration_ms: 9725, step_ms: -119}
    - {at_slot: 103, offset_ms: random, action: partition, target: {role: relay, count: 9}, duration_ms: 7324, every_slots: 13, until_slot: 180, direction: both}
simulator: {clock_offset_ms: 0, fsync_ms: 4, recovery_slots: 12}
