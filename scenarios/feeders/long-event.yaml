# An order of 5,000 MW. 100 sites crash after shedding, and return. The order falls in steps of 1,000 MW.
# 100 sites crash again before it ends, which strands their load.
name: feeders-long-event
controllers: 1000
max_faults: 30
zones: 20
max_excluded: 120
slots: 300
feeders: {}
proposals: {pattern: stages, per_slot: 3, stage_count: 2, mean_hold_slots: 1, max_kw: 0}
faults:
  - {at_slot: 8, action: order, target: {random: 1}, setpoint_kw: 5000000}
  - {at_slot: 28, offset_ms: random, action: kill, target: {random: 100}, duration_ms: 6000}
  - {at_slot: 92, action: order, target: {random: 1}, setpoint_kw: 4000000}
  - {at_slot: 128, action: order, target: {random: 1}, setpoint_kw: 3000000}
  - {at_slot: 164, action: order, target: {random: 1}, setpoint_kw: 2000000}
  - {at_slot: 200, action: order, target: {random: 1}, setpoint_kw: 1000000}
  - {at_slot: 240, offset_ms: random, action: kill, target: {random: 100}}
  - {at_slot: 270, action: release, target: {random: 1}}
