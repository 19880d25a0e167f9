# N401: a restart of all sites just as a rise was applied restored load without a command.
name: restart-as-a-rise-is-applied
controllers: 5
max_faults: 1
zones: 4
depth: 7
slots: 400
seed: 92000339
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
policy: {restore_step_kw: 690099, restore_interval_s: 2, restore_only_on_release: true}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 4, mean_hold_slots: 1, slot_count: 6}
faults:
    - {at_slot: 12, action: coordinator_chain, duration_ms: 296, count: 3}
    - {at_slot: 21, offset_ms: random, action: unblock, target: {ids: [1]}, site: 1}
    - {at_slot: 31, offset_ms: random, action: kill, target: {ids: [4]}, duration_ms: 3732, disk: empty}
    - {at_slot: 32, offset_ms: random, action: wrong_config, target: {role: acceptor, count: 1}, duration_ms: 23}
    - {at_slot: 189, offset_ms: random, action: slow_disk, target: {all: true}, duration_ms: 300, fsync_ms: 814}
    - {at_slot: 194, offset_ms: random, action: power_loss, target: {role: coordinator, count: 1}, duration_ms: 6392}
    - {at_slot: 5, offset_ms: random, action: wrong_config, target: {role: coordinator, count: 1}, duration_ms: 3, every_slots: 16, until_slot: 72}
    - {at_slot: 114, offset_ms: random, action: partition, target: {role: acceptor, count: 2}, duration_ms: 5573, direction: in}
    - {at_slot: 131, offset_ms: random, action: link_change, target: {role: relay, count: 1}, duration_ms: 168, link: {loss_percent: 2, burst_ms: 5}}
    - {at_slot: 131, offset_ms: random, action: power_loss, target: {random: 2}, duration_ms: 9576}
    - {at_slot: 19, offset_ms: random, action: torn_write, target: {random: 1}, duration_ms: 300}
    - {at_slot: 223, offset_ms: random, action: link_change, target: {random: 2}, duration_ms: 897, every_slots: 8, until_slot: 236, link: {overhead_bytes: 120}}
    - {at_slot: 225, offset_ms: random, action: kill, target: {all: true}, duration_ms: 300, disk: keep}
    - {at_slot: 24, offset_ms: random, action: link_change, target: {zone: random}, duration_ms: 5748, link: {rate_kbit_s: 128}}
    - {at_slot: 196, action: isolate, target: {ids: [1]}, duration_ms: 3237}
    - {at_slot: 196, offset_ms: random, action: release, target: {ids: [1]}}
    - {at_slot: 197, offset_ms: random, action: release, target: {ids: [0]}}
    - {at_slot: 199, offset_ms: random, action: block, target: {ids: [1]}, site: 1}
    - {at_slot: 202, offset_ms: random, action: unblock, target: {ids: [3]}, site: 1}
    - {at_slot: 11, action: order, target: {random: 1}, every_slots: 22, until_slot: 270, setpoint_kw: 0}
simulator: {clock_offset_ms: 4, fsync_ms: 0.1, recovery_slots: 12}
