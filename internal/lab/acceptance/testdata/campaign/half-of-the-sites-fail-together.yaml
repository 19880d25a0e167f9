# BR3: the load of a site was shed again if the three peers with its report failed too.
name: half-of-the-sites-fail-together
controllers: 15
max_faults: 7
slots: 80
feeders: {require_absent_load: true}
proposals: {pattern: single, max_kw: 0}
faults:
  - {at_slot: 8, action: order, target: {ids: [0]}, setpoint_kw: 400000}
  - {at_slot: 40, action: kill, target: {random: 7}}
