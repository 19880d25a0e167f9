# BR3: all load of a site was shed again if it failed while one of its feeders was to close.
name: site-fails-while-a-feeder-is-to-close
controllers: 7
max_faults: 2
slots: 80
feeders: {require_absent_load: true}
proposals: {pattern: single, max_kw: 0}
faults:
  - {at_slot: 8, action: order, target: {ids: [0]}, setpoint_kw: 250000}
  - {at_slot: 40, action: order, target: {ids: [0]}, setpoint_kw: 150000}
  - {at_slot: 42, offset_ms: random, action: kill, target: {ids: [5, 6]}}
