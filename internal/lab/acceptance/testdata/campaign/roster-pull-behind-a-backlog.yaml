# The duties under an outdated roster kept a narrow link busy, so its controller never pulled the new roster.
name: roster-pull-behind-a-backlog
controllers: 3
max_faults: 1
zones: 2
depth: 2
slots: 400
seed: 5014078
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 96}
link_overrides:
    - {target: {zone: random}, overhead_bytes: 18}
    - {target: {random: 1}, rate_kbit_s: 64}
    - {target: {every: 2, offset: 0}, overhead_bytes: 120}
proposals: {pattern: zipf, per_slot: 1, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 108, offset_ms: random, action: kill, target: {role: coordinator, count: 1}, duration_ms: 300, every_slots: 13, until_slot: 111, disk: keep}
    - {at_slot: 109, offset_ms: random, action: pause, target: {role: coordinator, count: 1}, duration_ms: 2028, every_slots: 1, until_slot: 135}
    - {at_slot: 112, offset_ms: random, action: release, target: {ids: [0]}, every_slots: 23, until_slot: 149}
    - {at_slot: 123, offset_ms: random, action: isolate, target: {role: acceptor, count: 3}, duration_ms: 300, direction: out}
    - {at_slot: 128, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 300}
    - {at_slot: 135, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 300, disk: empty}
    - {at_slot: 176, offset_ms: random, action: loss_burst, target: {random: 1}, duration_ms: 300, every_slots: 18, until_slot: 178, direction: both, loss_percent: 5}
    - {at_slot: 114, action: coordinator_chain, duration_ms: 1175, count: 2}
    - {at_slot: 124, offset_ms: random, action: order, target: {ids: [1]}, every_slots: 12, until_slot: 127, setpoint_kw: 0}
    - {at_slot: 131, offset_ms: random, action: link_change, target: {ids: [1, 2]}, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}}
    - {at_slot: 147, offset_ms: random, action: order, target: {random: 1}, every_slots: 4, until_slot: 221, setpoint_kw: 0}
    - {at_slot: 153, offset_ms: random, action: power_loss, target: {role: acceptor, count: 2}, duration_ms: 8031}
    - {at_slot: 219, offset_ms: random, action: release, target: {ids: [0]}}
    - {at_slot: 219, offset_ms: random, action: wrong_key, target: {role: relay, count: 1}, duration_ms: 300}
    - {at_slot: 223, offset_ms: random, action: link_change, target: {ids: [1]}, link: {rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}}
    - {at_slot: 226, offset_ms: random, action: slow_disk, target: {random: 2}, duration_ms: 300, fsync_ms: 418}
    - {at_slot: 226, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 300, disk: empty}
    - {at_slot: 236, offset_ms: random, action: link_change, target: {ids: [0]}, link: {overhead_bytes: 18}}
    - {at_slot: 236, offset_ms: random, action: kill, target: {role: relay, count: 1}, duration_ms: 2846, disk: keep}
    - {at_slot: 236, offset_ms: random, action: partition, target: {role: relay, count: 1}, duration_ms: 762, every_slots: 21, until_slot: 236, direction: in}
    - {at_slot: 236, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 10}
    - {at_slot: 206, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 5577, every_slots: 17, until_slot: 236, disk: empty}
    - {at_slot: 209, offset_ms: random, action: disk_full, target: {ids: [2]}, duration_ms: 745}
    - {at_slot: 213, action: kill, target: {ids: [2]}, duration_ms: 100}
    - {at_slot: 37, action: pause, target: {ids: [1]}, duration_ms: 1532}
    - {at_slot: 37, offset_ms: random, action: release, target: {ids: [1]}}
    - {at_slot: 38, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 1895290, slot_count: 3}
    - {at_slot: 39, offset_ms: random, action: block, target: {random: 1}, site: 1}
    - {at_slot: 43, offset_ms: random, action: unblock, target: {random: 1}, site: 1}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
