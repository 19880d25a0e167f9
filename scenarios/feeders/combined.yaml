# The orders of calm.yaml last 8 s each. The load is at 60%, a quarter of the feeders export, 2% of the breakers fail,
# and 104 sites crash within the first 2 s of each rise. They restart after the order has ended.
name: feeders-combined
controllers: 1000
max_faults: 30
zones: 20
max_excluded: 120
slots: 1060
feeders: {load_percent: 60, exporting_percent: 25, failed_percent: 2}
proposals: {pattern: stages, per_slot: 3, stage_count: 2, mean_hold_slots: 1, max_kw: 0}
faults:
  - {at_slot: 8, every_slots: 264, action: order, target: {random: 1}, setpoint_kw: 25000, slot_count: 32}
  - {at_slot: 74, every_slots: 264, action: order, target: {random: 1}, setpoint_kw: 100000, slot_count: 32}
  - {at_slot: 140, every_slots: 264, action: order, target: {random: 1}, setpoint_kw: 500000, slot_count: 32}
  - {at_slot: 206, every_slots: 264, action: order, target: {random: 1}, setpoint_kw: 5000000, slot_count: 32}
  - {at_slot: 9, every_slots: 66, offset_ms: random, action: kill, target: {random: 13}, duration_ms: 10000}
  - {at_slot: 10, every_slots: 66, offset_ms: random, action: kill, target: {random: 13}, duration_ms: 9750}
  - {at_slot: 11, every_slots: 66, offset_ms: random, action: kill, target: {random: 13}, duration_ms: 9500}
  - {at_slot: 12, every_slots: 66, offset_ms: random, action: kill, target: {random: 13}, duration_ms: 9250}
  - {at_slot: 13, every_slots: 66, offset_ms: random, action: kill, target: {random: 13}, duration_ms: 9000}
  - {at_slot: 14, every_slots: 66, offset_ms: random, action: kill, target: {random: 13}, duration_ms: 8750}
  - {at_slot: 15, every_slots: 66, offset_ms: random, action: kill, target: {random: 13}, duration_ms: 8500}
  - {at_slot: 16, every_slots: 66, offset_ms: random, action: kill, target: {random: 13}, duration_ms: 8250}
