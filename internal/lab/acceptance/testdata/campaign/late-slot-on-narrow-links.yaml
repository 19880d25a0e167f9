# Round 2 began while round 1 was still queued, and every later slot stayed late.
name: campaign-246
controllers: 8
max_faults: 1
zones: 1
depth: 2
slots: 400
seed: 246
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 5, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, rate_kbit_s: 64}
    - {target: {all: true}, declared: true, rate_kbit_s: 64}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, slot_count: 180, hold_until_lowered: true}
faults:
    - {at_slot: 227, offset_ms: random, action: torn_write, target: {random: 1}, duration_ms: 300}
    - {at_slot: 99, offset_ms: random, action: isolate, target: {role: coordinator, count: 1}, duration_ms: 300, direction: in}
    - {at_slot: 108, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 300}
    - {at_slot: 109, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 292, every_slots: 5, until_slot: 129, disk: old}
    - {at_slot: 23, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 2504, disk: empty}
    - {at_slot: 146, offset_ms: random, action: bit_flip, target: {ids: [0]}, every_slots: 9, until_slot: 223, count: 8}
    - {at_slot: 214, offset_ms: random, action: slow_disk, target: {all: true}, duration_ms: 300, every_slots: 3, until_slot: 236, fsync_ms: 2178}
    - {at_slot: 122, offset_ms: random, action: fsync_error, target: {ids: [2, 7, 3]}, duration_ms: 3}
    - {at_slot: 124, action: kill, target: {ids: [2, 7, 3]}, duration_ms: 100}
    - {at_slot: 122, offset_ms: random, action: pause, target: {role: relay, count: 1}, duration_ms: 300}
    - {at_slot: 105, action: coordinator_chain, duration_ms: 1403, count: 2}
    - {at_slot: 116, offset_ms: random, action: partition, target: {role: coordinator, count: 1}, duration_ms: 3020, direction: both}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
