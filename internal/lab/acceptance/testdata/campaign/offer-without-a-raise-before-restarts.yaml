# promise 2, slot 320: too much load is shed: the output is 271071 kW, expected at most 234066 kW; the standing requests give 190616 to 234066 kW, the last setpoint 190616 to 190616 kW, the order 0 to 0 kW, and the slot's proposals 190616 kW
name: campaign-850256
controllers: 8
max_faults: 3
zones: 7
depth: 2
slots: 880
seed: 850256
link: {rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 2, loss_percent: 1, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, declared: true, delay_ms: 100}
    - {target: {every: 3, offset: 0}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
trunk_kbit_s: 2000
policy: {order_mode: add, absent_hold_timeout_s: 1}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 5}
faults:
    - {at_slot: 182, offset_ms: random, action: wrong_key, target: {role: acceptor, count: 6}, duration_ms: 5, every_slots: 21, until_slot: 219}
    - {at_slot: 186, offset_ms: random, action: loss_burst, target: {all: true}, duration_ms: 2, direction: both, loss_percent: 7}
    - {at_slot: 185, offset_ms: random, action: loss_burst, target: {role: relay, count: 1}, duration_ms: 3185, every_slots: 1, until_slot: 207, direction: both, loss_percent: 26}
    - {at_slot: 74, offset_ms: random, action: release, target: {ids: [5]}}
    - {at_slot: 111, offset_ms: random, action: loss_burst, target: {role: acceptor, count: 2}, duration_ms: 440, direction: out, loss_percent: 7}
    - {at_slot: 120, offset_ms: random, action: loss_burst, target: {all: true}, duration_ms: 4940, every_slots: 13, until_slot: 142, direction: in, loss_percent: 23}
    - {at_slot: 126, offset_ms: random, action: disk_full, target: {ids: [6]}, duration_ms: 97}
    - {at_slot: 128, action: kill, target: {ids: [6]}, duration_ms: 100}
    - {at_slot: 128, offset_ms: random, action: wrong_key, target: {role: relay, count: 5}, duration_ms: 1289, every_slots: 16, until_slot: 203}
    - {at_slot: 133, offset_ms: random, action: wrong_config, target: {random: 6}, duration_ms: 300}
    - {at_slot: 134, offset_ms: random, action: reorder, target: {random: 3}, duration_ms: 5338, every_slots: 9, until_slot: 157, reorder_percent: 11, reorder_ms: 937}
    - {at_slot: 129, offset_ms: random, action: reorder, target: {all: true}, duration_ms: 300, reorder_percent: 26, reorder_ms: 261}
    - {at_slot: 221, offset_ms: random, action: reorder, target: {random: 1}, duration_ms: 300, reorder_percent: 38, reorder_ms: 2978}
    - {at_slot: 114, offset_ms: random, action: wrong_key, target: {random: 5}, duration_ms: 1}
    - {at_slot: 117, offset_ms: random, action: wrong_key, target: {role: coordinator, count: 2}, duration_ms: 7682}
    - {at_slot: 123, offset_ms: random, action: isolate, target: {role: relay, count: 1}, duration_ms: 9, direction: both}
    - {at_slot: 131, offset_ms: random, action: disk_full, target: {ids: [2, 6, 5, 0, 3, 4, 1, 7]}, duration_ms: 300}
    - {at_slot: 134, action: kill, target: {ids: [2, 6, 5, 0, 3, 4, 1, 7]}, duration_ms: 100}
    - {at_slot: 133, offset_ms: random, action: disk_full, target: {ids: [5, 0, 3, 1, 4, 7, 2, 6]}, duration_ms: 300}
    - {at_slot: 136, action: kill, target: {ids: [5, 0, 3, 1, 4, 7, 2, 6]}, duration_ms: 100}
    - {at_slot: 146, offset_ms: random, action: disk_full, target: {ids: [1, 5]}, duration_ms: 1989}
    - {at_slot: 155, action: kill, target: {ids: [1, 5]}, duration_ms: 100}
    - {at_slot: 230, offset_ms: random, action: wrong_config, target: {role: acceptor, count: 4}, duration_ms: 300, every_slots: 21, until_slot: 236}
    - {at_slot: 236, offset_ms: random, action: disk_full, target: {ids: [3, 2, 0, 4, 6, 7]}, duration_ms: 142}
    - {at_slot: 238, action: kill, target: {ids: [3, 2, 0, 4, 6, 7]}, duration_ms: 100}
    - {at_slot: 158, offset_ms: random, action: link_change, target: {role: acceptor, count: 2}, duration_ms: 300, link: {overhead_bytes: 18}}
    - {at_slot: 229, offset_ms: random, action: wrong_key, target: {all: true}, duration_ms: 2989}
    - {at_slot: 236, offset_ms: random, action: wrong_config, target: {role: acceptor, count: 3}, duration_ms: 3886}
    - {at_slot: 236, offset_ms: random, action: shutdown, target: {zone: random}, duration_ms: 506}
    - {at_slot: 7, offset_ms: random, action: isolate, target: {role: acceptor, count: 4}, duration_ms: 300, direction: both}
    - {at_slot: 8, offset_ms: random, action: wrong_config, target: {role: relay, count: 2}, duration_ms: 6009}
    - {at_slot: 8, offset_ms: random, action: wrong_config, target: {all: true}, duration_ms: 300}
    - {at_slot: 156, offset_ms: random, action: reorder, target: {random: 7}, duration_ms: 475, reorder_percent: 25, reorder_ms: 1200}
    - {at_slot: 165, offset_ms: random, action: reorder, target: {role: coordinator, count: 3}, duration_ms: 4534, reorder_percent: 10, reorder_ms: 153}
    - {at_slot: 171, offset_ms: random, action: reorder, target: {random: 2}, duration_ms: 229, reorder_percent: 13, reorder_ms: 373}
    - {at_slot: 91, offset_ms: random, action: release, target: {random: 1}, every_slots: 15, until_slot: 162}
    - {at_slot: 52, offset_ms: random, action: power_loss, target: {ids: [6]}, duration_ms: 3453}
    - {at_slot: 132, offset_ms: random, action: reorder, target: {role: relay, count: 5}, duration_ms: 1828, reorder_percent: 2, reorder_ms: 3027}
    - {at_slot: 132, offset_ms: random, action: power_loss, target: {ids: [7]}, duration_ms: 447, every_slots: 7, until_slot: 192}
    - {at_slot: 131, offset_ms: random, action: kill, target: {role: acceptor, count: 2}, duration_ms: 300, every_slots: 3, until_slot: 193, disk: keep}
    - {at_slot: 165, offset_ms: random, action: disk_full, target: {ids: [1, 6, 0, 5, 7]}, duration_ms: 262}
    - {at_slot: 168, action: kill, target: {ids: [1, 6, 0, 5, 7]}, duration_ms: 100}
    - {at_slot: 132, offset_ms: random, action: pause, target: {ids: [1]}, duration_ms: 1742, every_slots: 18, until_slot: 161}
    - {at_slot: 144, offset_ms: random, action: shutdown, target: {role: relay, count: 1}, duration_ms: 563, every_slots: 14, until_slot: 197}
    - {at_slot: 150, offset_ms: random, action: kill, target: {ids: [0, 4]}, duration_ms: 300, disk: old}
changes:
    - {at_slot: 50, proposal_caps: [{target: {all: true}, cap_kw: 273834}]}
    - {at_slot: 131, max_setpoint_kw: 235665}
    - {at_slot: 132, rival: true, max_faults: 3}
    - {at_slot: 150, max_faults: 3, depth: 7}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
