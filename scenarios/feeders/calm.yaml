# Orders of 25, 100, 500 and 5,000 MW on about 8,500 feeders, without faults. Each lasts 4 s.
name: feeders-calm
controllers: 1000
max_faults: 30
zones: 20
slots: 520
feeders: {}
proposals: {pattern: stages, per_slot: 3, stage_count: 2, mean_hold_slots: 1, max_kw: 0}
faults:
  - {at_slot: 8, every_slots: 104, action: order, target: {ids: [0]}, setpoint_kw: 25000, slot_count: 16}
  - {at_slot: 34, every_slots: 104, action: order, target: {ids: [0]}, setpoint_kw: 100000, slot_count: 16}
  - {at_slot: 60, every_slots: 104, action: order, target: {ids: [0]}, setpoint_kw: 500000, slot_count: 16}
  - {at_slot: 86, every_slots: 104, action: order, target: {ids: [0]}, setpoint_kw: 5000000, slot_count: 16}
