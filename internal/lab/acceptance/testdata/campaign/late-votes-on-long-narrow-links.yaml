# Every slot gathered behind its schedule, so promises kept making the votes of earlier slots late.
name: late-votes-on-long-narrow-links
controllers: 98
max_faults: 3
zones: 19
depth: 2
slots: 400
seed: 5006825
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 128}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, active_slots: 7, gap_slots: 6}
faults:
    - {at_slot: 1, offset_ms: random, action: link_change, target: {role: coordinator, count: 4}, duration_ms: 300, link: {rate_kbit_s: 64}}
    - {at_slot: 45, offset_ms: random, action: link_change, target: {role: relay, count: 1}, duration_ms: 4469, link: {delay_ms: 25}}
    - {at_slot: 217, offset_ms: random, action: link_change, target: {all: true}, duration_ms: 300, link: {rate_kbit_s: 256}}
    - {at_slot: 217, offset_ms: random, action: link_change, target: {all: true}, duration_ms: 1036, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}}
    - {at_slot: 217, offset_ms: random, action: link_change, target: {random: 87}, duration_ms: 300, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}}
    - {at_slot: 217, offset_ms: random, action: link_change, target: {random: 1}, duration_ms: 1506, link: {delay_ms: 25}}
    - {at_slot: 211, offset_ms: random, action: link_change, target: {role: acceptor, count: 31}, duration_ms: 841, every_slots: 1, until_slot: 236, link: {rate_kbit_s: 64}}
    - {at_slot: 214, offset_ms: random, action: link_change, target: {role: acceptor, count: 3}, duration_ms: 300, link: {rate_kbit_s: 64}}
    - {at_slot: 159, offset_ms: random, action: link_change, target: {random: 4}, duration_ms: 165, link: {loss_percent: 2, burst_ms: 50}}
    - {at_slot: 194, offset_ms: random, action: link_change, target: {random: 3}, duration_ms: 2, link: {rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}}
    - {at_slot: 194, offset_ms: random, action: link_change, target: {ids: [0]}, link: {rate_kbit_s: 128}}
    - {at_slot: 196, offset_ms: random, action: link_change, target: {all: true}, link: {delay_ms: 100}}
    - {at_slot: 207, offset_ms: random, action: link_change, target: {zone: random}, duration_ms: 7800, link: {delay_ms: 50}}
    - {at_slot: 208, offset_ms: random, action: link_change, target: {zone: random}, duration_ms: 303, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}}
    - {at_slot: 218, offset_ms: random, action: link_change, target: {role: acceptor, count: 28}, duration_ms: 49, every_slots: 9, until_slot: 236, link: {loss_percent: 2, burst_ms: 50}}
    - {at_slot: 223, offset_ms: random, action: link_change, target: {role: relay, count: 4}, duration_ms: 2556, link: {loss_percent: 2, burst_ms: 50}}
    - {at_slot: 223, offset_ms: random, action: link_change, target: {zone: random}, duration_ms: 133, link: {loss_percent: 2, burst_ms: 50}}
    - {at_slot: 118, offset_ms: random, action: link_change, target: {role: coordinator, count: 3}, duration_ms: 507, link: {rate_kbit_s: 64}}
    - {at_slot: 20, offset_ms: random, action: link_change, target: {role: relay, count: 1}, duration_ms: 7, link: {overhead_bytes: 120}}
    - {at_slot: 120, offset_ms: random, action: link_change, target: {random: 98}, duration_ms: 1, link: {delay_ms: 100}}
    - {at_slot: 122, offset_ms: random, action: link_change, target: {role: acceptor, count: 1}, duration_ms: 2490, link: {loss_percent: 2, burst_ms: 5}}
    - {at_slot: 124, offset_ms: random, action: link_change, target: {all: true}, link: {rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}}
    - {at_slot: 217, offset_ms: random, action: link_change, target: {ids: [53, 18, 24, 66, 6, 2, 35, 82, 61, 69, 45, 55, 8, 50, 59, 77, 67, 40, 60, 78, 27, 34, 54, 89, 75, 63, 95, 70, 91, 83, 96, 57, 47, 37, 87, 31, 62, 43, 38, 65, 41, 21, 23, 44, 81, 29, 10, 7, 94, 5, 17, 39, 26, 19, 97, 30, 76, 33, 46, 11, 3, 90, 9, 88, 64, 51, 22, 49, 36, 84, 25, 56, 48, 72, 58, 13, 28, 73, 4, 93, 0, 32, 68, 42, 1, 79, 71, 74, 12, 16, 80, 92]}, link: {rate_kbit_s: 128}}
    - {at_slot: 69, offset_ms: random, action: link_change, target: {ids: [91, 78, 57]}, link: {overhead_bytes: 120}}
    - {at_slot: 154, action: isolate, target: {ids: [77]}, duration_ms: 9412}
    - {at_slot: 154, offset_ms: random, action: order, target: {ids: [77]}, setpoint_kw: 1150052}
    - {at_slot: 158, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 375103, slot_count: 3}
    - {at_slot: 160, offset_ms: random, action: block, target: {ids: [16]}, site: 77}
    - {at_slot: 164, offset_ms: random, action: unblock, target: {random: 1}, site: 77}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
