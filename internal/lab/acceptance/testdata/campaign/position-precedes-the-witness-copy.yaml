# N919: a command to close removed an open feeder from the totals, if its position preceded the witness's copy.
name: position-precedes-the-witness-copy
controllers: 7
max_faults: 2
zones: 2
depth: 2
slots: 400
seed: 917361
link: {}
feeders: {max_per_site: 16, min_kw: 42016, max_kw: 294117, rotation_period_ms: 60000, breaker_ms: 2000, light_priority: 1}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
    - {at_slot: 23, action: order, target: {random: 1}, setpoint_kw: 329420}
    - {at_slot: 203, action: release, target: {random: 1}}
    - {at_slot: 193, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 300, every_slots: 19, until_slot: 236}
    - {at_slot: 135, offset_ms: random, action: kill, target: {ids: [3, 5]}, duration_ms: 300, every_slots: 9, until_slot: 210, disk: empty}
    - {at_slot: 156, offset_ms: random, action: inhibit, target: {random: 4}, point: 0, close_breakers: true}
simulator: {clock_offset_ms: 0.1, fsync_ms: 1, recovery_slots: 12}
