# An order of 20 GW on about 30,000 feeders. Once it is off, a quarter of the sites fail, and their breakers stay open.
name: feeders-quarter-lost
controllers: 2500
max_faults: 30
zones: 50
max_excluded: 1249
slots: 72
feeders: {max_per_site: 23, min_kw: 500, max_kw: 4000}
proposals: {pattern: stages, per_slot: 3, stage_count: 2, mean_hold_slots: 1, max_kw: 0}
faults:
  - {at_slot: 8, action: order, target: {ids: [0]}, setpoint_kw: 20000000}
  - {at_slot: 28, offset_ms: random, action: kill, target: {random: 625}}
