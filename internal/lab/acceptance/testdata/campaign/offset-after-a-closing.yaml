# FL2: the offset of a lagging meter became the pre-trip load of a feeder that had tripped.
name: offset-after-a-closing
controllers: 5
max_faults: 2
slots: 100
seed: 1
feeders:
  {max_per_site: 4, breaker_timeout_ms: 4000, meter_lag_ms: 3000, meter_offset_percent: 6, gateway: cyclic}
proposals: {pattern: single, max_kw: 0}
faults:
  # Crews close the tripped breakers, and the order comes while the meters still show their offsets.
  - {at_slot: 8, action: trip, target: {ids: [0, 1, 2, 3, 4]}, duration_ms: 5000}
  - {at_slot: 31, action: order, target: {ids: [0]}, setpoint_kw: 100000}
