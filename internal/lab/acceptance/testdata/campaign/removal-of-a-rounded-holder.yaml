# promise 2, slot 284: too much load is shed: the output is 991835 kW, expected at most 986130 kW; the standing requests give 986130 to 986130 kW, the last setpoint 986130 to 986130 kW, the order 0 to 0 kW, and the slot's proposals 986130 kW
name: campaign-840074
controllers: 5
max_faults: 2
zones: 2
depth: 2
slots: 640
seed: 840074
link: {rate_kbit_s: 10000, delay_ms: 0, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 96}
link_overrides:
    - {target: {all: true}, delay_ms: 50}
    - {target: {random: 1}, declared: true, loss_percent: 2, burst_ms: 50}
trunk_kbit_s: 10000
policy: {absent_hold_timeout_s: 1}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, hold_until_lowered: true}
faults:
    - {at_slot: 212, offset_ms: random, action: wrong_config, target: {role: coordinator, count: 3}, duration_ms: 867}
    - {at_slot: 131, offset_ms: random, action: fsync_error, target: {ids: [2, 1]}, duration_ms: 9}
    - {at_slot: 133, action: kill, target: {ids: [2, 1]}, duration_ms: 100}
    - {at_slot: 159, offset_ms: random, action: torn_write, target: {all: true}, duration_ms: 300, every_slots: 17, until_slot: 170}
    - {at_slot: 22, offset_ms: random, action: torn_write, target: {role: coordinator, count: 2}, duration_ms: 257, every_slots: 7, until_slot: 36}
    - {at_slot: 63, offset_ms: random, action: power_loss, target: {ids: [1, 3, 2, 0]}, duration_ms: 3666}
    - {at_slot: 146, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 1333, every_slots: 12, until_slot: 177, disk: old}
    - {at_slot: 608, action: kill, target: {ids: [0]}}
changes:
    - {at_slot: 62, max_faults: 1}
    - {at_slot: 91, remove: {role: acceptor, count: 1}}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
