# N1081: a breaker that opened after the first reading of a site with an outdated record was in no total.
name: breaker-opens-after-a-lost-record
controllers: 6
max_faults: 2
zones: 3
depth: 2
slots: 400
seed: 9100090
link: {}
feeders: {max_per_site: 1, min_kw: 29166, max_kw: 204165, load_percent: 130, drift_percent: 20}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
    - {at_slot: 32, action: order, target: {random: 1}, setpoint_kw: 591398}
    - {at_slot: 120, action: release, target: {random: 1}}
    - {at_slot: 184, action: order, target: {random: 1}, setpoint_kw: 647138}
    - {at_slot: 186, offset_ms: random, action: kill, target: {ids: [0, 1]}, duration_ms: 33, disk: old}
    - {at_slot: 161, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 8702, disk: old}
simulator: {clock_offset_ms: 0.1, fsync_ms: 1, recovery_slots: 12}
