# Promises of nearby acceptors overtook the votes of distant ones, and a slot without faults took 3 rounds.
name: campaign-5001592
controllers: 5
max_faults: 1
zones: 2
depth: 2
slots: 400
seed: 5001592
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, declared: true, loss_percent: 2, burst_ms: 5}
    - {target: {all: true}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1, budget_per_slot: 64}
    - {target: {zone: random}, declared: true, delay_ms: 50, budget_per_slot: 64}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 2, mean_hold_slots: 3, active_slots: 24, gap_slots: 7}
faults:
    - {at_slot: 109, offset_ms: random, action: maintenance, target: {role: relay, count: 1}, duration_ms: 300}
    - {at_slot: 44, offset_ms: random, action: maintenance, target: {all: true}, duration_ms: 34}
    - {at_slot: 231, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 413, every_slots: 10, until_slot: 236, direction: out}
    - {at_slot: 229, offset_ms: random, action: release, target: {random: 1}, every_slots: 4, until_slot: 236}
    - {at_slot: 113, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 5617, every_slots: 13, until_slot: 185, direction: out}
    - {at_slot: 170, offset_ms: random, action: isolate, target: {role: relay, count: 2}, duration_ms: 8693, direction: both}
    - {at_slot: 110, offset_ms: random, action: release, target: {random: 1}, every_slots: 5, until_slot: 135}
    - {at_slot: 79, offset_ms: random, action: release, target: {ids: [2]}, every_slots: 8, until_slot: 152}
    - {at_slot: 80, offset_ms: random, action: isolate, target: {zone: random}, duration_ms: 300, every_slots: 24, until_slot: 147, direction: both}
    - {at_slot: 91, offset_ms: random, action: isolate, target: {role: coordinator, count: 1}, duration_ms: 19, direction: out}
    - {at_slot: 96, offset_ms: random, action: maintenance, target: {zone: random}, duration_ms: 82}
    - {at_slot: 103, offset_ms: random, action: maintenance, target: {role: relay, count: 1}, duration_ms: 300}
    - {at_slot: 105, offset_ms: random, action: isolate, target: {zone: random}, duration_ms: 8, direction: both}
    - {at_slot: 153, offset_ms: random, action: isolate, target: {all: true}, duration_ms: 1837, direction: out}
    - {at_slot: 157, offset_ms: random, action: isolate, target: {all: true}, duration_ms: 2623, direction: both}
    - {at_slot: 163, offset_ms: random, action: isolate, target: {role: acceptor, count: 4}, duration_ms: 1761, every_slots: 3, until_slot: 226, direction: out}
    - {at_slot: 172, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 300, direction: both}
    - {at_slot: 70, offset_ms: random, action: maintenance, target: {role: relay, count: 5}, duration_ms: 7}
    - {at_slot: 77, offset_ms: random, action: isolate, target: {role: relay, count: 1}, duration_ms: 1, every_slots: 4, until_slot: 112, direction: out}
    - {at_slot: 82, offset_ms: random, action: release, target: {ids: [0]}}
    - {at_slot: 91, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 524, direction: both}
    - {at_slot: 114, offset_ms: random, action: isolate, target: {random: 5}, duration_ms: 457, direction: both}
    - {at_slot: 117, offset_ms: random, action: maintenance, target: {random: 1}, duration_ms: 300}
    - {at_slot: 125, offset_ms: random, action: isolate, target: {random: 2}, duration_ms: 625, every_slots: 4, until_slot: 134, direction: both}
    - {at_slot: 230, offset_ms: random, action: isolate, target: {role: coordinator, count: 1}, duration_ms: 7, direction: out}
    - {at_slot: 57, offset_ms: random, action: isolate, target: {random: 2}, duration_ms: 300, direction: out}
    - {at_slot: 93, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 300, every_slots: 24, until_slot: 102, direction: both}
    - {at_slot: 152, offset_ms: random, action: maintenance, target: {role: acceptor, count: 1}, duration_ms: 300}
    - {at_slot: 24, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 145, offset_ms: random, action: release, target: {ids: [3]}}
    - {at_slot: 55, action: isolate, target: {ids: [1]}, duration_ms: 3650}
    - {at_slot: 55, offset_ms: random, action: release, target: {ids: [1]}}
    - {at_slot: 56, offset_ms: random, action: order, target: {ids: [0]}, setpoint_kw: 42808, slot_count: 3}
    - {at_slot: 57, offset_ms: random, action: block, target: {random: 1}, site: 1}
    - {at_slot: 60, offset_ms: random, action: unblock, target: {random: 1}, site: 1}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
