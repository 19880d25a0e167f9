# N917: a breaker that opened after the first reading of a site with an empty disk was in no total.
name: breaker-opens-after-a-disk-loss
controllers: 4
max_faults: 1
zones: 4
depth: 2
slots: 400
seed: 1
link: {}
feeders: {max_per_site: 16, min_kw: 73529, max_kw: 514704, rotation_period_ms: 10000, failed_percent: 20, light_priority: 1}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
    - {at_slot: 12, action: order, target: {random: 1}, setpoint_kw: 481947}
    - {at_slot: 14, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 300, disk: empty}
    - {at_slot: 20, offset_ms: random, action: inhibit, target: {random: 2}, duration_ms: 2076, point: 0, close_breakers: true}
    - {at_slot: 24, offset_ms: random, action: inhibit, target: {random: 2}, duration_ms: 38539, close_breakers: true}
simulator: {clock_offset_ms: 0.1, fsync_ms: 1, recovery_slots: 12}
