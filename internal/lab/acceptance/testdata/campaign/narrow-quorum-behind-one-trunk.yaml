# S6: each shorter stride overloaded the trunk of the only fast zone, and the stall that followed discarded the recorded rates.
name: campaign-14000499
controllers: 93
max_faults: 27
zones: 9
depth: 2
slots: 400
seed: 14000501
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512, burst_ms: 5}
link_overrides:
    - {target: {all: true}, rate_kbit_s: 64}
    - {target: {every: 9, offset: 4}, loss_percent: 2, burst_ms: 0}
    - {target: {zone: random}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
trunk_kbit_s: 1000
proposals: {pattern: single, min_kw: 0, max_kw: 1000000, slot_count: 109, active_slots: 20, gap_slots: 2}
faults:
    - {at_slot: 110, offset_ms: random, action: kill, target: {ids: [56, 6, 35, 17]}}
    - {at_slot: 181, offset_ms: random, action: torn_write, target: {role: relay, count: 1}, duration_ms: 9}
    - {at_slot: 142, offset_ms: random, action: clock_step, target: {ids: [19, 87, 6, 75, 63, 83, 24]}, duration_ms: 6865, step_ms: 61}
    - {at_slot: 89, offset_ms: random, action: partition, target: {role: coordinator, count: 28}, duration_ms: 300, every_slots: 1, until_slot: 105, direction: both}
    - {at_slot: 100, offset_ms: random, action: fsync_error, target: {ids: [69, 13, 38, 8, 21, 75, 3, 44, 80, 71, 7, 83, 32, 62, 73, 10, 36, 70, 59, 31, 24, 57, 0, 19, 14, 22, 42, 35, 23, 55, 2, 64, 46, 67, 91, 50, 63, 72, 6, 68, 33, 60, 18, 40, 54, 26, 52, 76, 81, 34, 25, 79, 89, 12, 77, 56, 28, 11, 45, 27, 74, 5, 51, 47, 65, 15, 9, 37]}, duration_ms: 974}
    - {at_slot: 105, action: kill, target: {ids: [69, 13, 38, 8, 21, 75, 3, 44, 80, 71, 7, 83, 32, 62, 73, 10, 36, 70, 59, 31, 24, 57, 0, 19, 14, 22, 42, 35, 23, 55, 2, 64, 46, 67, 91, 50, 63, 72, 6, 68, 33, 60, 18, 40, 54, 26, 52, 76, 81, 34, 25, 79, 89, 12, 77, 56, 28, 11, 45, 27, 74, 5, 51, 47, 65, 15, 9, 37]}, duration_ms: 100}
    - {at_slot: 109, offset_ms: random, action: partition, target: {role: coordinator, count: 5}, duration_ms: 1152, direction: out}
    - {at_slot: 118, offset_ms: random, action: order, target: {ids: [73]}, setpoint_kw: 827832}
    - {at_slot: 120, offset_ms: random, action: partition, target: {zone: random}, duration_ms: 1648, direction: both}
    - {at_slot: 34, offset_ms: random, action: fsync_error, target: {ids: [0, 83, 28, 36, 88, 73, 26, 12, 23]}, duration_ms: 283}
    - {at_slot: 37, action: kill, target: {ids: [0, 83, 28, 36, 88, 73, 26, 12, 23]}, duration_ms: 100}
    - {at_slot: 44, offset_ms: random, action: partition, target: {random: 57}, duration_ms: 300, direction: both}
    - {at_slot: 41, offset_ms: random, action: order, target: {random: 1}, every_slots: 12, until_slot: 76, setpoint_kw: 1869660, slot_count: 78}
    - {at_slot: 77, offset_ms: random, action: order, target: {random: 1}, every_slots: 7, until_slot: 82, setpoint_kw: 0}
    - {at_slot: 31, offset_ms: random, action: pause, target: {all: true}, duration_ms: 1465}
    - {at_slot: 31, offset_ms: random, action: pause, target: {role: coordinator, count: 58}, duration_ms: 2}
    - {at_slot: 41, offset_ms: random, action: clock_step, target: {ids: [71, 59, 18, 83, 77, 35, 65, 24, 26, 91, 68, 39, 11, 19, 66, 63, 12, 6, 30, 60, 37, 87]}, duration_ms: 68, step_ms: 74}
    - {at_slot: 175, offset_ms: random, action: clock_step, target: {ids: [24, 34, 60, 37, 65, 71, 86, 83, 87, 75]}, duration_ms: 300, every_slots: 11, until_slot: 176, step_ms: 48}
    - {at_slot: 178, offset_ms: random, action: torn_write, target: {role: relay, count: 27}, duration_ms: 1}
    - {at_slot: 20, offset_ms: random, action: partition, target: {all: true}, duration_ms: 688, direction: both}
    - {at_slot: 26, offset_ms: random, action: fsync_error, target: {ids: [24, 46, 81, 38, 43, 76, 47, 39, 2, 63, 18, 56, 29, 5, 80, 23, 69, 37, 41, 64, 10, 89, 78, 87, 31, 53, 50, 44, 17, 72, 45, 3, 49, 57, 8, 20, 6, 51, 22, 74, 91, 92, 33, 40, 32, 14, 66, 9, 12, 59, 1, 42, 79, 25, 34, 90, 70, 75, 88, 15, 85, 54, 86, 52, 84, 65, 30, 0, 36, 26, 11, 58, 7, 4, 68, 28, 48, 62, 82, 67, 16]}, duration_ms: 1183}
    - {at_slot: 32, action: kill, target: {ids: [24, 46, 81, 38, 43, 76, 47, 39, 2, 63, 18, 56, 29, 5, 80, 23, 69, 37, 41, 64, 10, 89, 78, 87, 31, 53, 50, 44, 17, 72, 45, 3, 49, 57, 8, 20, 6, 51, 22, 74, 91, 92, 33, 40, 32, 14, 66, 9, 12, 59, 1, 42, 79, 25, 34, 90, 70, 75, 88, 15, 85, 54, 86, 52, 84, 65, 30, 0, 36, 26, 11, 58, 7, 4, 68, 28, 48, 62, 82, 67, 16]}, duration_ms: 100}
    - {at_slot: 30, offset_ms: random, action: partition, target: {role: acceptor, count: 1}, duration_ms: 426, direction: out}
    - {at_slot: 39, offset_ms: random, action: pause, target: {all: true}, duration_ms: 13}
    - {at_slot: 175, action: link_change, target: {all: true}, link: {zone_delay_ms: 10}}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
