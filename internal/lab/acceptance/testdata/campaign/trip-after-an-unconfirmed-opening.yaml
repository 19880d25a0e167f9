# N918: a trip counted as shed, because an earlier process had an unconfirmed command to open.
name: trip-after-an-unconfirmed-opening
controllers: 4
max_faults: 1
zones: 3
depth: 2
slots: 520
seed: 917443
link: {}
feeders: {max_per_site: 1, min_kw: 250000, max_kw: 1750000, rotation_period_ms: 60000, failed_percent: 20, light_priority: 2}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
    - {at_slot: 24, action: order, target: {random: 1}, setpoint_kw: 970435, slot_count: 256}
    - {at_slot: 29, action: order, target: {random: 1}, setpoint_kw: 756340, slot_count: 251}
    - {at_slot: 74, action: order, target: {random: 1}, setpoint_kw: 973364, slot_count: 206}
    - {at_slot: 31, offset_ms: random, action: disk_full, target: {ids: [0, 1, 3]}, duration_ms: 269}
    - {at_slot: 34, action: kill, target: {ids: [0, 1, 3]}, duration_ms: 100}
    - {at_slot: 46, offset_ms: random, action: trip, target: {random: 1}, duration_ms: 11566}
simulator: {clock_offset_ms: 0.1, fsync_ms: 1, recovery_slots: 12}
