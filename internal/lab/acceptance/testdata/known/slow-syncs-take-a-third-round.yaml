# TR1: decided in round 3
name: campaign-91193
controllers: 4
max_faults: 0
zones: 4
depth: 2
slots: 400
seed: 91193
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 0, loss_percent: 1, duplicate_percent: 2, budget_per_slot: 128}
policy: {confirmation_count: 4, order_mode: add}
proposals: {pattern: emergency, per_slot: 4, min_kw: 0, max_kw: 1000000, slot_count: 7, active_slots: 23, gap_slots: 22, trend: falling, repeat_slots: 7}
faults:
    - {at_slot: 18, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 0, slot_count: 5}
    - {at_slot: 22, offset_ms: random, action: slow_disk, target: {random: 1}, duration_ms: 9631, every_slots: 14, until_slot: 61, fsync_ms: 317}
    - {at_slot: 33, offset_ms: random, action: slow_disk, target: {zone: random}, duration_ms: 1, every_slots: 12, until_slot: 35, fsync_ms: 646}
    - {at_slot: 44, action: coordinator_chain, duration_ms: 1535, count: 1}
    - {at_slot: 112, offset_ms: random, action: order, target: {ids: [0]}, setpoint_kw: 620648, slot_count: 39}
    - {at_slot: 157, offset_ms: random, action: slow_disk, target: {all: true}, duration_ms: 300, fsync_ms: 1705}
    - {at_slot: 162, offset_ms: random, action: order, target: {ids: [0]}, setpoint_kw: 672956, slot_count: 10}
    - {at_slot: 158, offset_ms: random, action: order, target: {ids: [2]}, setpoint_kw: 1161808, slot_count: 44}
    - {at_slot: 202, action: coordinator_chain, duration_ms: 5872, count: 1}
    - {at_slot: 21, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 1173920}
    - {at_slot: 224, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 1506378, slot_count: 61}
    - {at_slot: 111, offset_ms: random, action: slow_disk, target: {random: 1}, duration_ms: 300, fsync_ms: 29}
    - {at_slot: 113, offset_ms: random, action: slow_disk, target: {random: 1}, duration_ms: 3522, fsync_ms: 678}
    - {at_slot: 16, offset_ms: random, action: slow_disk, target: {zone: random}, duration_ms: 6260, fsync_ms: 388}
    - {at_slot: 26, offset_ms: random, action: slow_disk, target: {random: 1}, duration_ms: 4674, fsync_ms: 46}
    - {at_slot: 158, action: coordinator_chain, duration_ms: 777, count: 1}
simulator: {clock_offset_ms: 0, fsync_ms: 50, cpu_factor: 10, recovery_slots: 12}
