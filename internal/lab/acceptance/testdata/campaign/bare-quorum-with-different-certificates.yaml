# Coordinators had different last certificates in an outage, and so proposed different values until those expired.
name: feeders-400917
controllers: 3
max_faults: 1
zones: 1
depth: 2
slots: 400
seed: 400917
link: {}
feeders: {max_per_site: 4, min_kw: 250000, max_kw: 1750000, rotation_period_ms: 10000, failed_percent: 2, unmetered_percent: 100, breaker_ms: 2000}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
    - {at_slot: 26, action: order, target: {random: 1}, setpoint_kw: 671751}
    - {at_slot: 42, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 9645, disk: old}
    - {at_slot: 32, offset_ms: random, action: isolate, target: {role: coordinator, count: 2}, duration_ms: 5068, direction: in}
simulator: {clock_offset_ms: 0.1, fsync_ms: 1, recovery_slots: 12}
