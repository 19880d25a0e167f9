# seed=91091, slot 519 (7210549111) +187.500 ms: no recovery: controller=11 was disarmed for 64 of 2937 ms; 
name: campaign-91091
controllers: 13
max_faults: 2
max_excluded: 8
zones: 4
depth: 2
slots: 520
seed: 91091
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 512}
link_overrides:
    - {target: {zone: random}, loss_percent: 2, burst_ms: 0}
    - {target: {every: 5, offset: 1}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, burst_ms: 100}
    - {target: {every: 5, offset: 3}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, burst_ms: 100}
policy: {confirmation_count: 2, order_mode: add}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 345600, hold_until_lowered: true, active_slots: 14, gap_slots: 86, trend: rising, stagger_slots: 52}
faults:
    - {at_slot: 186, action: coordinator_chain, duration_ms: 3149, every_slots: 19, until_slot: 236, count: 2}
    - {at_slot: 200, offset_ms: random, action: fsync_error, target: {ids: [10, 1, 7, 9, 0, 6]}, duration_ms: 47}
    - {at_slot: 202, action: kill, target: {ids: [10, 1, 7, 9, 0, 6]}, duration_ms: 100}
    - {at_slot: 186, offset_ms: random, action: unblock, target: {ids: [12]}, site: 4}
    - {at_slot: 196, offset_ms: random, action: wrong_key, target: {zone: random}, duration_ms: 425}
    - {at_slot: 203, offset_ms: random, action: kill, target: {ids: [4, 11]}, duration_ms: 300, disk: old}
    - {at_slot: 213, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 5590}
    - {at_slot: 213, offset_ms: random, action: maintenance, target: {role: relay, count: 5}, duration_ms: 300, every_slots: 4, until_slot: 236}
    - {at_slot: 56, offset_ms: random, action: disk_full, target: {ids: [3, 0, 2, 9, 4, 8]}, duration_ms: 300}
    - {at_slot: 59, action: kill, target: {ids: [3, 0, 2, 9, 4, 8]}, duration_ms: 100}
    - {at_slot: 86, offset_ms: random, action: torn_write, target: {random: 1}, duration_ms: 41}
    - {at_slot: 186, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 196, offset_ms: random, action: pause, target: {random: 12}, duration_ms: 279}
    - {at_slot: 208, offset_ms: random, action: clock_drift, target: {random: 1}, duration_ms: 300, every_slots: 14, until_slot: 236, drift_ppm: -2}
    - {at_slot: 185, offset_ms: random, action: wrong_key, target: {all: true}, duration_ms: 300}
    - {at_slot: 194, offset_ms: random, action: bit_flip, target: {ids: [11, 4]}, count: 8}
    - {at_slot: 201, offset_ms: random, action: kill, target: {ids: [4]}, duration_ms: 256, every_slots: 6, until_slot: 214, disk: old}
    - {at_slot: 187, offset_ms: random, action: release, target: {ids: [1]}}
    - {at_slot: 205, action: coordinator_chain, duration_ms: 300, count: 3}
    - {at_slot: 186, offset_ms: random, action: maintenance, target: {role: coordinator, count: 3}, duration_ms: 300, every_slots: 6, until_slot: 226}
    - {at_slot: 139, offset_ms: random, action: fsync_error, target: {ids: [10, 4, 7, 2, 0, 9]}, duration_ms: 300}
    - {at_slot: 142, action: kill, target: {ids: [10, 4, 7, 2, 0, 9]}, duration_ms: 100}
    - {at_slot: 86, offset_ms: random, action: kill, target: {ids: [11]}, duration_ms: 637, disk: old}
    - {at_slot: 94, offset_ms: random, action: maintenance, target: {zone: random}, duration_ms: 1314, every_slots: 4, until_slot: 168}
    - {at_slot: 86, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 1242, every_slots: 6, until_slot: 144, direction: out}
    - {at_slot: 93, offset_ms: random, action: fsync_error, target: {ids: [3, 6, 8, 2, 4, 7, 5, 0, 1, 9, 10]}, duration_ms: 2984}
    - {at_slot: 106, action: kill, target: {ids: [3, 6, 8, 2, 4, 7, 5, 0, 1, 9, 10]}, duration_ms: 100}
    - {at_slot: 87, offset_ms: random, action: unblock, target: {ids: [6]}, site: 9}
    - {at_slot: 95, offset_ms: random, action: isolate, target: {role: relay, count: 1}, duration_ms: 1668, direction: both}
    - {at_slot: 99, offset_ms: random, action: partition, target: {role: coordinator, count: 1}, duration_ms: 300, direction: both}
    - {at_slot: 101, offset_ms: random, action: partition, target: {role: relay, count: 2}, duration_ms: 300, every_slots: 3, until_slot: 103, direction: out}
    - {at_slot: 117, action: isolate, target: {ids: [4]}, duration_ms: 3243}
    - {at_slot: 117, offset_ms: random, action: order, target: {ids: [4]}, setpoint_kw: 952245, slot_count: 5}
    - {at_slot: 120, offset_ms: random, action: order, target: {ids: [5]}, setpoint_kw: 1335605}
    - {at_slot: 124, offset_ms: random, action: block, target: {random: 1}, site: 4}
    - {at_slot: 127, offset_ms: random, action: unblock, target: {random: 1}, site: 4}
    - {at_slot: 86, offset_ms: random, action: kill, target: {ids: [11]}, duration_ms: 5, disk: empty}
    - {at_slot: 1, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 193, every_slots: 1, until_slot: 236, direction: both}
    - {at_slot: 7, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 3859, every_slots: 11, until_slot: 236, direction: in}
    - {at_slot: 0, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 2570, every_slots: 79, until_slot: 236, direction: both}
changes:
    - {at_slot: 55, add: 1, start_slot: 117, replace_acceptors: {all: true}, max_setpoint_kw: 156709}
simulator: {clock_offset_ms: 4, fsync_ms: 4, cpu_factor: 10, recovery_slots: 12, second_source_lag_slots: 1}
