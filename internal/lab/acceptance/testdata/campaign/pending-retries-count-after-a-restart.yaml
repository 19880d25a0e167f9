# After a restart of the cluster, the expected load had pending retries, which counted as off at an absent site.
name: pending-retries-count-after-a-restart
controllers: 8
max_faults: 3
zones: 1
depth: 2
slots: 400
seed: 71961
link: {}
feeders: {max_per_site: 1, min_kw: 62500, max_kw: 437500, rotation_period_ms: 60000, breaker_timeout_ms: 1000, load_percent: 60, failed_percent: 20, exporting_percent: 25, breaker_ms: 750, meter_offset_percent: 2, gateway: event, poll_ms: 100}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 0, stage_count: 2, mean_hold_slots: 200}
faults:
    - {at_slot: 19, action: order, target: {random: 1}, setpoint_kw: 699635}
    - {at_slot: 85, action: order, target: {random: 1}, setpoint_kw: 998441}
    - {at_slot: 156, action: order, target: {random: 1}, setpoint_kw: 242301}
    - {at_slot: 215, action: order, target: {random: 1}, setpoint_kw: 458455}
    - {at_slot: 216, action: release, target: {random: 1}}
    - {at_slot: 219, action: order, target: {random: 1}, setpoint_kw: 458455}
    - {at_slot: 219, offset_ms: random, action: kill, target: {ids: [5]}, duration_ms: 63, every_slots: 8, until_slot: 236, disk: empty}
    - {at_slot: 210, offset_ms: random, action: inhibit, target: {ids: [2, 3, 4, 1]}, duration_ms: 5261, close_breakers: true}
    - {at_slot: 232, offset_ms: random, action: silent_gateway, target: {ids: [5]}, duration_ms: 1779, direction: in}
    - {at_slot: 235, offset_ms: random, action: kill, target: {ids: [5]}, duration_ms: 149}
    - {at_slot: 231, offset_ms: random, action: isolate, target: {ids: [7, 2, 3, 1, 4, 0]}, duration_ms: 579}
    - {at_slot: 221, offset_ms: random, action: local_close, target: {ids: [5]}, point: 1}
    - {at_slot: 20, offset_ms: random, action: silent_gateway, target: {ids: [5]}, duration_ms: 2215, direction: out}
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {ids: [0]}, duration_ms: 1023, every_slots: 28, until_slot: 236}
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {ids: [1]}, duration_ms: 1328, every_slots: 28, until_slot: 236}
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {ids: [2]}, duration_ms: 1038, every_slots: 28, until_slot: 236}
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {ids: [3]}, duration_ms: 1166, every_slots: 28, until_slot: 236}
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {ids: [4]}, duration_ms: 1185, every_slots: 28, until_slot: 236}
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {ids: [5]}, duration_ms: 1158, every_slots: 28, until_slot: 236}
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {ids: [6]}, duration_ms: 1340, every_slots: 28, until_slot: 236}
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {ids: [7]}, duration_ms: 1229, every_slots: 28, until_slot: 236}
    - {at_slot: 205, offset_ms: random, action: kill, target: {ids: [5]}, duration_ms: 18250}
simulator: {clock_offset_ms: 0.1, fsync_ms: 1, recovery_slots: 12}
