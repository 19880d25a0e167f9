name: restart-while-the-others-pause
controllers: 3
max_faults: 1
zones: 1
depth: 2
slots: 400
seed: 7300359
link: {}
policy: {confirmation_count: 3, order_mode: add}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 18, hold_until_lowered: true, active_slots: 64, gap_slots: 44, trend: falling, repeat_slots: 18}
faults:
    - {at_slot: 38, offset_ms: random, action: slow_disk, target: {ids: [1]}, duration_ms: 3215, fsync_ms: 84}
    - {at_slot: 47, offset_ms: random, action: torn_write, target: {ids: [0]}, duration_ms: 905}
    - {at_slot: 47, offset_ms: random, action: kill, target: {ids: [2]}, duration_ms: 6868, disk: empty}
    - {at_slot: 95, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 1059}
    - {at_slot: 99, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 477}
    - {at_slot: 99, offset_ms: random, action: shutdown, target: {ids: [2]}, duration_ms: 4515}
    - {at_slot: 161, offset_ms: random, action: pause, target: {ids: [1]}, duration_ms: 4029}
    - {at_slot: 159, offset_ms: random, action: pause, target: {ids: [2]}, duration_ms: 5324}
    - {at_slot: 175, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 290}
    - {at_slot: 203, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 96, offset_ms: random, action: release_absent, target: {random: 1}}
simulator: {clock_offset_ms: 0.1, fsync_ms: 4, recovery_slots: 12, second_source_lag_slots: 3}
