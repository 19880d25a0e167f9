# Only controllers outside the committee had fast links. They got no roles, and the frames of the acceptors were too wide for their clock bounds.
name: fast-links-outside-the-committee
controllers: 72
max_faults: 27
max_excluded: 69
zones: 1
depth: 2
slots: 400
seed: 2
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
proposals: {pattern: stages, per_slot: 25, min_kw: 0, max_kw: 1000000, stage_count: 4, mean_hold_slots: 1}
faults:
    - {at_slot: 2, offset_ms: random, action: shutdown, target: {random: 15}, duration_ms: 4620}
    - {at_slot: 9, offset_ms: random, action: clock_step, target: {ids: [7, 57, 60, 46, 5, 30, 19, 51, 17, 26, 10, 16, 37, 54, 27, 29, 52]}, duration_ms: 300, every_slots: 9, until_slot: 40, step_ms: 38}
    - {at_slot: 229, offset_ms: random, action: unblock, target: {random: 1}, every_slots: 22, until_slot: 236, site: 1}
    - {at_slot: 236, offset_ms: random, action: isolate, target: {role: acceptor, count: 14}, duration_ms: 1, direction: in}
    - {at_slot: 236, offset_ms: random, action: torn_write, target: {role: coordinator, count: 2}, duration_ms: 1}
    - {at_slot: 93, offset_ms: random, action: torn_write, target: {random: 1}, duration_ms: 300}
    - {at_slot: 90, offset_ms: random, action: unblock, target: {ids: [1]}, site: 58}
    - {at_slot: 106, offset_ms: random, action: wrong_key, target: {all: true}, duration_ms: 115}
    - {at_slot: 115, offset_ms: random, action: link_change, target: {role: coordinator, count: 1}, duration_ms: 10, link: {rate_kbit_s: 256}}
    - {at_slot: 121, offset_ms: random, action: wrong_key, target: {random: 64}, duration_ms: 7221}
    - {at_slot: 121, offset_ms: random, action: wrong_key, target: {role: acceptor, count: 39}, duration_ms: 17}
    - {at_slot: 62, offset_ms: random, action: shutdown, target: {random: 1}, duration_ms: 300, every_slots: 11, until_slot: 111}
    - {at_slot: 69, offset_ms: random, action: link_change, target: {ids: [52, 45, 7, 6, 60, 35, 44, 39, 8, 20, 15, 58, 48, 25, 49, 24, 4, 41, 18, 37, 23, 0, 17, 16, 46, 3, 29, 36, 9, 21, 42, 13, 56, 5, 47, 53, 38, 12, 28, 19, 34, 54, 59, 26, 10, 43, 50, 2, 22, 11, 32, 27, 31, 1, 51, 14, 30, 57, 33, 40, 55]}, link: {rate_kbit_s: 64}}
    - {at_slot: 48, offset_ms: random, action: clock_step, target: {ids: [54, 33, 17, 37, 52, 36, 43, 39, 46, 19, 7, 5, 35, 49, 32, 26, 57, 59, 20, 27, 24]}, duration_ms: 3508, every_slots: 23, until_slot: 59, step_ms: -12}
    - {at_slot: 55, offset_ms: random, action: shutdown, target: {role: coordinator, count: 59}, duration_ms: 444}
    - {at_slot: 60, offset_ms: random, action: partition, target: {all: true}, duration_ms: 172, direction: both}
    - {at_slot: 70, offset_ms: random, action: partition, target: {role: relay, count: 57}, duration_ms: 660, direction: in}
    - {at_slot: 102, offset_ms: random, action: link_change, target: {random: 1}, duration_ms: 3278, every_slots: 9, until_slot: 159, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}}
    - {at_slot: 88, offset_ms: random, action: isolate, target: {zone: random}, duration_ms: 1740, every_slots: 12, until_slot: 89, direction: both}
    - {at_slot: 92, offset_ms: random, action: shutdown, target: {role: coordinator, count: 25}, duration_ms: 300}
    - {at_slot: 6, offset_ms: random, action: wrong_config, target: {role: relay, count: 1}, duration_ms: 4}
    - {at_slot: 52, offset_ms: random, action: wrong_config, target: {role: relay, count: 28}, duration_ms: 327, every_slots: 16, until_slot: 68}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
