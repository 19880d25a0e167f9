# promise 2, slot 345: too much load is shed: the output is 985615 kW, expected at most 967636 kW; the standing requests give 938810 to 967636 kW, the last setpoint 938810 to 938810 kW, the order 0 to 0 kW, and the slot's proposals 938810 kW
name: campaign-890928
controllers: 20
max_faults: 2
zones: 10
depth: 2
slots: 400
seed: 890928
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
policy: {absent_hold_timeout_s: 8}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000, slot_count: 146, active_slots: 10, gap_slots: 8}
faults:
    - {at_slot: 192, offset_ms: random, action: fsync_error, target: {ids: [7, 17, 6, 19, 2, 5, 14, 9, 8, 11, 3, 4]}, duration_ms: 4715}
    - {at_slot: 212, action: kill, target: {ids: [7, 17, 6, 19, 2, 5, 14, 9, 8, 11, 3, 4]}, duration_ms: 100}
    - {at_slot: 199, offset_ms: random, action: order, target: {ids: [18]}, setpoint_kw: 875784, slot_count: 21}
    - {at_slot: 142, offset_ms: random, action: disk_full, target: {ids: [7, 19, 15, 17, 13, 12, 4, 0, 9, 18, 5, 2, 3, 14]}, duration_ms: 300}
    - {at_slot: 145, action: kill, target: {ids: [7, 19, 15, 17, 13, 12, 4, 0, 9, 18, 5, 2, 3, 14]}, duration_ms: 100}
    - {at_slot: 144, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 300, direction: both}
    - {at_slot: 37, offset_ms: random, action: isolate, target: {random: 2}, duration_ms: 7428, direction: both}
    - {at_slot: 42, offset_ms: random, action: power_loss, target: {all: true}, duration_ms: 300}
    - {at_slot: 46, offset_ms: random, action: power_loss, target: {random: 1}, duration_ms: 7448, every_slots: 2, until_slot: 52}
    - {at_slot: 160, offset_ms: random, action: order, target: {ids: [12]}, every_slots: 15, until_slot: 236, setpoint_kw: 0}
    - {at_slot: 22, offset_ms: random, action: disk_full, target: {ids: [1, 16, 10, 19]}, duration_ms: 1444}
    - {at_slot: 29, action: kill, target: {ids: [1, 16, 10, 19]}, duration_ms: 100}
    - {at_slot: 94, offset_ms: random, action: bit_flip, target: {ids: [8, 2]}, count: 1}
    - {at_slot: 100, offset_ms: random, action: power_loss, target: {role: acceptor, count: 2}, duration_ms: 300}
    - {at_slot: 63, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 1179, direction: both}
    - {at_slot: 70, offset_ms: random, action: disk_full, target: {ids: [19, 9, 10, 12, 8, 14, 1, 4, 11, 18, 16, 0, 2, 5]}, duration_ms: 501}
    - {at_slot: 74, action: kill, target: {ids: [19, 9, 10, 12, 8, 14, 1, 4, 11, 18, 16, 0, 2, 5]}, duration_ms: 100}
    - {at_slot: 77, offset_ms: random, action: partition, target: {role: coordinator, count: 1}, duration_ms: 300, every_slots: 7, until_slot: 100, direction: both}
    - {at_slot: 30, offset_ms: random, action: disk_full, target: {ids: [3, 18, 10, 19, 5, 17, 9, 7, 6, 15, 2, 0, 4, 8, 16]}, duration_ms: 3309}
    - {at_slot: 45, action: kill, target: {ids: [3, 18, 10, 19, 5, 17, 9, 7, 6, 15, 2, 0, 4, 8, 16]}, duration_ms: 100}
    - {at_slot: 39, offset_ms: random, action: power_loss, target: {random: 14}, duration_ms: 136}
    - {at_slot: 231, offset_ms: random, action: power_loss, target: {all: true}, duration_ms: 391}
    - {at_slot: 195, action: link_change, target: {all: true}, link: {zone_delay_ms: 30}}
simulator: {clock_offset_ms: 0, fsync_ms: 4, recovery_slots: 12}
