# FL1: a restarted site inferred an opening from a meter that still showed the previous one.
name: restart-while-a-breaker-reopens
controllers: 5
max_faults: 2
slots: 300
seed: 6
feeders:
  {max_per_site: 1, breaker_timeout_ms: 4000, breaker_ms: 3000, meter_lag_ms: 3000, intermediate_position_percent: 100, gateway: cyclic}
proposals: {pattern: single, max_kw: 0}
faults:
  - {at_slot: 8, action: order, target: {ids: [0]}, setpoint_kw: 100000}
  # Each breaker closes and opens again. Two sites restart before their meters have shown the closing.
  - {at_slot: 40, every_slots: 60, action: release, target: {ids: [0]}}
  - {at_slot: 41, every_slots: 60, action: order, target: {ids: [0]}, setpoint_kw: 100000}
  - {at_slot: 51, every_slots: 60, action: kill, target: {random: 2}, duration_ms: 50}
