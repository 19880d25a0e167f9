# BR3: the totals omit load that an absent site has shed
name: site-fails-with-its-witnesses
controllers: 15
max_faults: 7
slots: 80
feeders: {require_absent_load: true}
proposals: {pattern: single, max_kw: 0}
faults:
  - {at_slot: 8, action: order, target: {ids: [0]}, setpoint_kw: 400000}
  - {at_slot: 40, action: kill, target: {random: 7}}
