# N818: a decided lowering left the deferred floor in place, and the end of the suspension shed it.
name: feeders-500632
controllers: 4
max_faults: 1
zones: 3
depth: 4
slots: 640
seed: 500632
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, declared: true, budget_per_slot: 32, overhead_bytes: 56}
    - {target: {random: 1}, loss_percent: 2, burst_ms: 50}
    - {target: {zone: random}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
trunk_kbit_s: 2000
feeders: {max_per_site: 16, min_kw: 5147, max_kw: 36029, load_percent: 30}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 1, hold_until_lowered: true}
faults:
    - {at_slot: 1, offset_ms: random, action: loss_burst, target: {role: acceptor, count: 1}, duration_ms: 270, direction: both, loss_percent: 77}
    - {at_slot: 7, offset_ms: random, action: partition, target: {role: relay, count: 1}, duration_ms: 2641, direction: both}
    - {at_slot: 11, offset_ms: random, action: maintenance, target: {random: 2}, duration_ms: 518}
    - {at_slot: 10, offset_ms: random, action: partition, target: {zone: random}, duration_ms: 480, direction: in}
    - {at_slot: 151, offset_ms: random, action: wrong_key, target: {random: 3}, duration_ms: 1657}
    - {at_slot: 155, offset_ms: random, action: bit_flip, target: {ids: [0]}, every_slots: 24, until_slot: 183, count: 6}
    - {at_slot: 163, offset_ms: random, action: pause, target: {role: coordinator, count: 2}, duration_ms: 19}
    - {at_slot: 123, offset_ms: random, action: block, target: {ids: [0]}, every_slots: 3, until_slot: 191, site: 0}
    - {at_slot: 133, offset_ms: random, action: block, target: {random: 1}, site: 2}
    - {at_slot: 139, offset_ms: random, action: partition, target: {role: coordinator, count: 2}, duration_ms: 300, every_slots: 9, until_slot: 196, direction: both}
    - {at_slot: 204, offset_ms: random, action: order, target: {random: 1}, every_slots: 4, until_slot: 217, setpoint_kw: 102115}
    - {at_slot: 210, offset_ms: random, action: clock_step, target: {ids: [1]}, duration_ms: 300, every_slots: 17, until_slot: 236, step_ms: -1748}
    - {at_slot: 78, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 2575, every_slots: 1, until_slot: 116}
    - {at_slot: 88, offset_ms: random, action: reorder, target: {random: 2}, duration_ms: 300, reorder_percent: 95, reorder_ms: 1572}
    - {at_slot: 149, offset_ms: random, action: partition, target: {ids: [3]}, duration_ms: 300, direction: both}
    - {at_slot: 115, offset_ms: random, action: pause, target: {ids: [3]}, duration_ms: 1054}
    - {at_slot: 113, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 1640, disk: old}
    - {at_slot: 180, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 11, action: inhibit, target: {random: 2}, duration_ms: 41250}
    - {at_slot: 8, action: inhibit, target: {random: 1}, duration_ms: 42500, close_breakers: true}
    - {at_slot: 189, action: inhibit, target: {random: 1}, duration_ms: 4500}
    - {at_slot: 187, offset_ms: random, action: silent_gateway, target: {random: 1}}
changes:
    - {at_slot: 88, replace_acceptors: {role: acceptor, count: 1}, proposal_caps: [{target: {all: true}, cap_kw: 544127}], policy: {confirmation_count: 2, restore_only_on_release: true}}
    - {at_slot: 113, replace_acceptors: {role: acceptor, count: 1}}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
