# An order of 5,000 MW lasts for two rotation periods of 5 minutes.
name: feeders-rotation
controllers: 1000
max_faults: 30
zones: 20
slots: 2400
feeders: {rotation_period_ms: 300000}
proposals: {pattern: stages, per_slot: 3, stage_count: 2, mean_hold_slots: 1, max_kw: 0}
faults:
  - {at_slot: 8, action: order, target: {ids: [0]}, setpoint_kw: 5000000}
