# promise 2, slot 210: too much load is shed: the output is 347895 kW, expected at most 321082 kW; the standing requests give 321082 to 321082 kW, the last setpoint 321082 to 321082 kW, the order 0 to 0 kW, and the slot's proposals 321082 kW
name: campaign-890566
controllers: 14
max_faults: 5
max_excluded: 7
zones: 11
depth: 2
slots: 640
seed: 890566
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 2, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 96, burst_ms: 5}
link_overrides:
    - {target: {every: 6, offset: 0}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
trunk_kbit_s: 1000
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, slot_count: 6, hold_until_lowered: true}
faults:
    - {at_slot: 10, offset_ms: random, action: block, target: {random: 1}, site: 4}
    - {at_slot: 17, offset_ms: random, action: fsync_error, target: {ids: [10, 11, 8, 12, 2, 5, 7, 4, 6, 3, 9, 0, 1, 13]}, duration_ms: 300}
    - {at_slot: 20, action: kill, target: {ids: [10, 11, 8, 12, 2, 5, 7, 4, 6, 3, 9, 0, 1, 13]}, duration_ms: 100}
    - {at_slot: 189, offset_ms: random, action: kill, target: {ids: [12, 10, 3]}, duration_ms: 300, disk: old}
    - {at_slot: 223, offset_ms: random, action: kill, target: {ids: [12, 6, 10, 11]}, duration_ms: 486, every_slots: 22, until_slot: 236, disk: empty}
    - {at_slot: 54, offset_ms: random, action: block, target: {ids: [7]}, site: 11}
    - {at_slot: 235, offset_ms: random, action: wrong_key, target: {random: 1}, duration_ms: 8245, every_slots: 12, until_slot: 236}
    - {at_slot: 93, offset_ms: random, action: fsync_error, target: {ids: [6, 0, 4, 12, 11]}, duration_ms: 300}
    - {at_slot: 96, action: kill, target: {ids: [6, 0, 4, 12, 11]}, duration_ms: 100}
    - {at_slot: 39, offset_ms: random, action: pause, target: {ids: [8, 12, 1, 4]}, duration_ms: 1, every_slots: 7, until_slot: 52}
    - {at_slot: 95, offset_ms: random, action: maintenance, target: {all: true}, duration_ms: 300, every_slots: 4, until_slot: 114}
    - {at_slot: 39, offset_ms: random, action: pause, target: {ids: [9]}, duration_ms: 82}
    - {at_slot: 39, offset_ms: random, action: kill, target: {role: relay, count: 10}, duration_ms: 1686, disk: keep}
    - {at_slot: 46, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 1646, disk: keep}
    - {at_slot: 51, offset_ms: random, action: partition, target: {ids: [7, 9]}, duration_ms: 300, direction: out}
    - {at_slot: 44, offset_ms: random, action: kill, target: {ids: [6, 11, 3, 10]}, duration_ms: 7, disk: empty}
    - {at_slot: 57, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 49, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 191, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 148, action: link_change, target: {zone: 4}, link: {zone_delay_ms: 10}}
changes:
    - {at_slot: 39, add: 1, start_slot: 71}
    - {at_slot: 41, max_setpoint_kw: 349470}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12, second_source_lag_slots: 36}
