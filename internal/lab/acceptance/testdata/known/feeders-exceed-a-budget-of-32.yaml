# T2: expected at most the budget of 32
name: feeders-221737
controllers: 12
max_faults: 3
zones: 1
depth: 2
action_wait_ms: 116
slots: 400
seed: 221737
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 96}
link_overrides:
    - {target: {every: 9, offset: 4}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
    - {target: {all: true}, declared: true, rate_kbit_s: 128, budget_per_slot: 32}
policy: {confirmation_count: 3, absent_hold_timeout_s: 8}
feeders: {max_per_site: 4, min_kw: 16666, max_kw: 116665, breaker_timeout_ms: 1000, load_percent: 30, unmetered_percent: 50, breaker_ms: 750, slow_percent: 20, false_open_percent: 15, gateway: immediate, poll_ms: 100}
proposals: {pattern: emergency, per_slot: 4, min_kw: 0, max_kw: 1000000, slot_count: 5, hold_until_lowered: true, active_slots: 6, gap_slots: 30, trend: distinct, stagger_slots: 1}
faults:
    - {at_slot: 134, offset_ms: random, action: fsync_error, target: {ids: [10, 7, 3, 6, 2, 0, 8, 9, 5, 1]}, duration_ms: 300}
    - {at_slot: 137, action: kill, target: {ids: [10, 7, 3, 6, 2, 0, 8, 9, 5, 1]}, duration_ms: 100}
    - {at_slot: 193, offset_ms: random, action: block, target: {random: 1}, site: 1}
    - {at_slot: 197, offset_ms: random, action: link_change, target: {random: 2}, duration_ms: 2236, link: {delay_ms: 50}}
    - {at_slot: 175, offset_ms: random, action: bit_flip, target: {ids: [1]}, every_slots: 24, until_slot: 202, count: 3}
    - {at_slot: 23, offset_ms: random, action: loss_burst, target: {role: coordinator, count: 3}, duration_ms: 478, direction: in, loss_percent: 17}
    - {at_slot: 33, offset_ms: random, action: fsync_error, target: {ids: [10, 2, 0, 7, 5, 1, 6]}, duration_ms: 300}
    - {at_slot: 36, action: kill, target: {ids: [10, 2, 0, 7, 5, 1, 6]}, duration_ms: 100}
    - {at_slot: 36, offset_ms: random, action: kill, target: {ids: [1, 4]}, duration_ms: 3862, disk: empty}
    - {at_slot: 137, offset_ms: random, action: kill, target: {ids: [7, 4, 1]}, duration_ms: 300, every_slots: 7, until_slot: 212, disk: empty}
    - {at_slot: 103, offset_ms: random, action: block, target: {random: 1}, every_slots: 5, until_slot: 170, site: 1}
    - {at_slot: 105, offset_ms: random, action: release, target: {ids: [7]}}
    - {at_slot: 83, offset_ms: random, action: reorder, target: {role: relay, count: 1}, duration_ms: 300, reorder_percent: 2, reorder_ms: 2068}
    - {at_slot: 90, offset_ms: random, action: power_loss, target: {role: relay, count: 4}, duration_ms: 300}
    - {at_slot: 92, offset_ms: random, action: shutdown, target: {random: 4}, duration_ms: 300, every_slots: 10, until_slot: 118}
    - {at_slot: 66, offset_ms: random, action: shutdown, target: {random: 4}, duration_ms: 3657, every_slots: 13, until_slot: 120}
    - {at_slot: 136, offset_ms: random, action: slow_disk, target: {role: coordinator, count: 1}, duration_ms: 6483, fsync_ms: 307}
    - {at_slot: 201, offset_ms: random, action: shutdown, target: {role: relay, count: 1}, duration_ms: 4961}
    - {at_slot: 204, offset_ms: random, action: wrong_config, target: {role: relay, count: 1}, duration_ms: 112}
    - {at_slot: 214, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 173, offset_ms: random, action: bit_flip, target: {ids: [1, 7, 4]}, count: 1}
    - {at_slot: 22, action: pause, target: {ids: [1]}, duration_ms: 3262}
    - {at_slot: 22, offset_ms: random, action: order, target: {ids: [1]}, setpoint_kw: 0}
    - {at_slot: 24, offset_ms: random, action: order, target: {ids: [3]}, setpoint_kw: 0}
    - {at_slot: 28, offset_ms: random, action: block, target: {random: 1}, site: 1}
    - {at_slot: 29, offset_ms: random, action: unblock, target: {random: 1}, site: 1}
    - {at_slot: 58, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 200, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 22, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 232, action: inhibit, target: {random: 3}, duration_ms: 750}
    - {at_slot: 179, offset_ms: random, action: trip, target: {random: 1}, duration_ms: 2537, point: 1}
    - {at_slot: 195, offset_ms: random, action: silent_gateway, target: {random: 1}, direction: out}
    - {at_slot: 7, offset_ms: random, action: trip, target: {random: 3}}
    - {at_slot: 173, offset_ms: random, action: silent_gateway, target: {random: 5}}
simulator: {clock_offset_ms: 1, fsync_ms: 4, host_stalls: {percent: 1, max_ms: 300, until_slot: 236}, recovery_slots: 12}
