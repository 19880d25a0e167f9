# CF3: the clock is not verified
name: campaign-9301291
controllers: 21
max_faults: 5
zones: 18
depth: 7
slots: 400
seed: 9301291
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000, slot_count: 6, hold_until_lowered: true, active_slots: 32, gap_slots: 4}
faults:
    - {at_slot: 82, offset_ms: random, action: maintenance, target: {role: coordinator, count: 14}, duration_ms: 6836}
    - {at_slot: 85, offset_ms: random, action: shutdown, target: {role: acceptor, count: 19}, duration_ms: 1, every_slots: 11, until_slot: 104}
    - {at_slot: 51, offset_ms: random, action: wrong_config, target: {role: coordinator, count: 1}, duration_ms: 4563}
    - {at_slot: 52, offset_ms: random, action: loss_burst, target: {all: true}, duration_ms: 300, direction: out, loss_percent: 12}
    - {at_slot: 153, offset_ms: random, action: wrong_config, target: {random: 6}, duration_ms: 2, every_slots: 4, until_slot: 156}
    - {at_slot: 163, offset_ms: random, action: loss_burst, target: {role: relay, count: 3}, duration_ms: 1190, direction: out, loss_percent: 91}
    - {at_slot: 165, offset_ms: random, action: wrong_config, target: {role: relay, count: 1}, duration_ms: 5530, every_slots: 15, until_slot: 207}
    - {at_slot: 165, offset_ms: random, action: pause, target: {role: relay, count: 1}, duration_ms: 11}
    - {at_slot: 169, offset_ms: random, action: loss_burst, target: {role: acceptor, count: 6}, duration_ms: 40, direction: both, loss_percent: 5}
    - {at_slot: 169, offset_ms: random, action: pause, target: {random: 13}, duration_ms: 12}
    - {at_slot: 172, offset_ms: random, action: link_change, target: {role: relay, count: 1}, duration_ms: 300, every_slots: 6, until_slot: 223, link: {delay_ms: 100}}
    - {at_slot: 103, offset_ms: random, action: maintenance, target: {random: 1}, duration_ms: 5528, every_slots: 11, until_slot: 122}
    - {at_slot: 114, offset_ms: random, action: shutdown, target: {random: 1}, duration_ms: 300}
    - {at_slot: 189, offset_ms: random, action: wrong_config, target: {random: 5}, duration_ms: 6217}
    - {at_slot: 190, offset_ms: random, action: pause, target: {random: 8}, duration_ms: 1838, every_slots: 7, until_slot: 236}
    - {at_slot: 203, offset_ms: random, action: clock_drift, target: {ids: [17, 20, 10, 15, 6, 0]}, duration_ms: 2951, every_slots: 6, until_slot: 236, drift_ppm: -6759}
    - {at_slot: 200, offset_ms: random, action: pause, target: {role: relay, count: 1}, duration_ms: 300}
    - {at_slot: 109, offset_ms: random, action: maintenance, target: {random: 1}, duration_ms: 420}
    - {at_slot: 113, offset_ms: random, action: maintenance, target: {role: coordinator, count: 6}, duration_ms: 300}
    - {at_slot: 116, offset_ms: random, action: pause, target: {random: 19}, duration_ms: 300}
    - {at_slot: 173, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 17, every_slots: 2, until_slot: 231}
    - {at_slot: 174, offset_ms: random, action: shutdown, target: {random: 19}, duration_ms: 300}
    - {at_slot: 176, offset_ms: random, action: loss_burst, target: {random: 1}, duration_ms: 1002, every_slots: 20, until_slot: 225, direction: both, loss_percent: 18}
    - {at_slot: 184, offset_ms: random, action: shutdown, target: {zone: random}, duration_ms: 8480}
    - {at_slot: 61, offset_ms: random, action: pause, target: {role: acceptor, count: 17}, duration_ms: 57}
    - {at_slot: 236, offset_ms: random, action: pause, target: {all: true}, duration_ms: 291}
    - {at_slot: 235, offset_ms: random, action: link_change, target: {ids: [7, 14, 8, 1, 16, 5, 0, 6, 10, 11, 20, 3, 4, 9, 19, 17, 18]}, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}}
    - {at_slot: 4, action: pause, target: {ids: [3]}, duration_ms: 1110}
    - {at_slot: 4, offset_ms: random, action: release, target: {ids: [3]}}
    - {at_slot: 11, offset_ms: random, action: block, target: {ids: [6]}, site: 3}
    - {at_slot: 15, offset_ms: random, action: unblock, target: {ids: [7]}, site: 3}
    - {at_slot: 0, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 290, every_slots: 1, until_slot: 236, direction: both}
    - {at_slot: 5, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 1421, every_slots: 9, until_slot: 236, direction: out}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12, second_source_lag_slots: 12}
