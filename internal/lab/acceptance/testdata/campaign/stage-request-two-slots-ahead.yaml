# The request to end the check named a slot that the coordinators had not activated yet, so every change of the committee was abandoned.
name: campaign-3316
controllers: 4
max_faults: 1
zones: 2
depth: 2
slots: 640
seed: 3316
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 0, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, declared: true, delay_ms: 100}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, active_slots: 51, gap_slots: 10}
faults:
    - {at_slot: 135, offset_ms: random, action: bit_flip, target: {ids: [2]}, count: 8}
    - {at_slot: 151, offset_ms: random, action: partition, target: {role: acceptor, count: 4}, duration_ms: 300, direction: both}
    - {at_slot: 154, offset_ms: random, action: torn_write, target: {role: acceptor, count: 3}, duration_ms: 1652, every_slots: 15, until_slot: 191}
    - {at_slot: 49, offset_ms: random, action: partition, target: {ids: [3]}, duration_ms: 300, direction: both}
    - {at_slot: 51, offset_ms: random, action: partition, target: {role: acceptor, count: 1}, duration_ms: 3318, direction: in}
    - {at_slot: 105, offset_ms: random, action: partition, target: {ids: [2]}, duration_ms: 44, direction: both}
changes:
    - {at_slot: 48, replace_acceptors: {role: acceptor, count: 1}, links: [{target: {all: true}, overhead_bytes: 120}]}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
