# N245: the checker required a fall within the action delay from before an outage.
name: action-delay-rises-in-an-outage
controllers: 4
max_faults: 1
zones: 3
depth: 2
slots: 200
seed: 472
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 96}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 69, active_slots: 60, gap_slots: 40}
faults:
    - {at_slot: 14, offset_ms: random, action: isolate, target: {role: relay, count: 1}, duration_ms: 419, direction: in}
    - {at_slot: 97, offset_ms: random, action: reorder, target: {role: coordinator, count: 1}, duration_ms: 6869, every_slots: 2, until_slot: 118, reorder_percent: 50, reorder_ms: 3074}
    - {at_slot: 102, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 300, every_slots: 2, until_slot: 155, direction: in}
    - {at_slot: 2, action: pause, target: {ids: [2]}, duration_ms: 6491}
    - {at_slot: 8, offset_ms: random, action: block, target: {ids: [3]}, site: 2}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
