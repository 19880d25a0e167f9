# seed=510042, slot 583 (7207343000) +187.500 ms: no recovery: the output of controller=0 was invalid for 1231 of 18937 ms
name: campaign-510042
controllers: 5
max_faults: 2
zones: 5
depth: 6
action_wait_ms: 300
slots: 520
seed: 510042
link: {rate_kbit_s: 512, delay_ms: 1, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, declared: true, delay_ms: 15, budget_per_slot: 64}
trunk_kbit_s: 2000
proposals: {pattern: all, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 108, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 157, offset_ms: random, action: clock_step, target: {ids: [0, 2]}, duration_ms: 116, step_ms: -254}
    - {at_slot: 131, offset_ms: random, action: disk_full, target: {ids: [2, 1, 3, 4, 0]}, duration_ms: 300}
    - {at_slot: 134, action: kill, target: {ids: [2, 1, 3, 4, 0]}, duration_ms: 100}
    - {at_slot: 77, offset_ms: random, action: pause, target: {all: true}, duration_ms: 300}
    - {at_slot: 186, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 83, offset_ms: random, action: partition, target: {role: coordinator, count: 2}, duration_ms: 300, direction: both}
    - {at_slot: 128, offset_ms: random, action: link_change, target: {all: true}, link: {rate_kbit_s: 128}}
    - {at_slot: 130, offset_ms: random, action: wrong_config, target: {role: coordinator, count: 1}, duration_ms: 13}
    - {at_slot: 154, offset_ms: random, action: fsync_error, target: {ids: [4, 0, 2]}, duration_ms: 1218}
    - {at_slot: 160, action: kill, target: {ids: [4, 0, 2]}, duration_ms: 100}
    - {at_slot: 227, offset_ms: random, action: clock_step, target: {ids: [0, 2]}, duration_ms: 1772, step_ms: 28}
    - {at_slot: 230, offset_ms: random, action: fsync_error, target: {ids: [3, 0]}, duration_ms: 300}
    - {at_slot: 233, action: kill, target: {ids: [3, 0]}, duration_ms: 100}
    - {at_slot: 236, offset_ms: random, action: partition, target: {random: 3}, duration_ms: 300, every_slots: 24, until_slot: 236, direction: in}
    - {at_slot: 31, offset_ms: random, action: torn_write, target: {random: 2}, duration_ms: 1588, every_slots: 22, until_slot: 45}
    - {at_slot: 208, offset_ms: random, action: kill, target: {role: relay, count: 5}, duration_ms: 11, every_slots: 4, until_slot: 236, disk: keep}
    - {at_slot: 0, offset_ms: random, action: shutdown, target: {role: relay, count: 5}, duration_ms: 13}
    - {at_slot: 130, offset_ms: random, action: release_absent, target: {random: 1}}
simulator: {clock_offset_ms: 4, fsync_ms: 4, recovery_slots: 12}
