# A clock bound that reordered probes had widened let a later step of 70 ms pass.
name: campaign-815
controllers: 5
max_faults: 1
zones: 2
depth: 2
slots: 400
seed: 815
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 0, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 158}
faults:
    - {at_slot: 39, offset_ms: random, action: pause, target: {role: coordinator, count: 1}, duration_ms: 6371}
    - {at_slot: 101, offset_ms: random, action: kill, target: {ids: [4]}, duration_ms: 300, every_slots: 18, until_slot: 111, disk: empty}
    - {at_slot: 112, offset_ms: random, action: reorder, target: {random: 5}, duration_ms: 8482, reorder_percent: 53, reorder_ms: 1031}
    - {at_slot: 22, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 300, direction: in}
    - {at_slot: 29, offset_ms: random, action: kill, target: {ids: [4]}, duration_ms: 107, disk: old}
    - {at_slot: 168, offset_ms: random, action: clock_step, target: {ids: [2, 1]}, duration_ms: 3472, step_ms: 70}
    - {at_slot: 60, offset_ms: random, action: clock_step, target: {ids: [2, 1]}, duration_ms: 4139, step_ms: 309}
    - {at_slot: 67, offset_ms: random, action: reorder, target: {random: 1}, duration_ms: 877, reorder_percent: 12, reorder_ms: 397}
    - {at_slot: 67, offset_ms: random, action: clock_step, target: {ids: [2]}, duration_ms: 9445, step_ms: 550}
    - {at_slot: 57, offset_ms: random, action: kill, target: {ids: [4]}, duration_ms: 3426, disk: old}
    - {at_slot: 67, offset_ms: random, action: isolate, target: {role: acceptor, count: 1}, duration_ms: 1296, direction: out}
    - {at_slot: 72, offset_ms: random, action: pause, target: {role: coordinator, count: 1}, duration_ms: 6794}
    - {at_slot: 81, offset_ms: random, action: reorder, target: {random: 2}, duration_ms: 300, reorder_percent: 34, reorder_ms: 20}
    - {at_slot: 63, offset_ms: random, action: kill, target: {ids: [4]}, duration_ms: 493, disk: empty}
simulator: {clock_offset_ms: 4, fsync_ms: 0.1, recovery_slots: 12}
