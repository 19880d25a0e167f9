# N993: an open feeder was in no total, because an old disk had it as idle.
name: old-disk-has-an-open-feeder-as-idle
controllers: 4
max_faults: 1
zones: 4
depth: 2
slots: 400
seed: 917208
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 0, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
feeders: {max_per_site: 1, min_kw: 125000, max_kw: 875000, rotation_period_ms: 20000, exporting_percent: 25, breaker_ms: 90}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000, active_slots: 23, gap_slots: 7}
faults:
    - {at_slot: 200, offset_ms: random, action: loss_burst, target: {random: 1}, duration_ms: 873, every_slots: 16, until_slot: 204, direction: out, loss_percent: 29}
    - {at_slot: 21, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 852, every_slots: 14, until_slot: 95, disk: old}
    - {at_slot: 77, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 97, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 581, direction: both}
    - {at_slot: 108, offset_ms: random, action: wrong_key, target: {role: relay, count: 2}, duration_ms: 300, every_slots: 11, until_slot: 130}
    - {at_slot: 57, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 3, offset_ms: random, action: maintenance, target: {random: 1}, duration_ms: 300}
    - {at_slot: 130, offset_ms: random, action: kill, target: {role: coordinator, count: 1}, duration_ms: 1211, every_slots: 14, until_slot: 145, disk: keep}
    - {at_slot: 130, offset_ms: random, action: loss_burst, target: {random: 1}, duration_ms: 300, direction: both, loss_percent: 11}
    - {at_slot: 83, offset_ms: random, action: bit_flip, target: {ids: [1]}, every_slots: 14, until_slot: 154, count: 6}
    - {at_slot: 87, offset_ms: random, action: slow_disk, target: {random: 2}, duration_ms: 4680, fsync_ms: 21}
    - {at_slot: 21, offset_ms: random, action: reorder, target: {random: 1}, duration_ms: 4777, reorder_percent: 3, reorder_ms: 73}
    - {at_slot: 9, action: inhibit, target: {random: 2}, duration_ms: 2250, point: 1}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
