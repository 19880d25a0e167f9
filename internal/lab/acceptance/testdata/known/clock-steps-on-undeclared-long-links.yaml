# S15: was invalid for
name: campaign-6440198
controllers: 9
max_faults: 4
zones: 4
depth: 2
slots: 400
seed: 6440198
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 5, loss_percent: 1, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}
    - {target: {every: 8, offset: 4}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
    - {target: {zone: random}, delay_ms: 100}
policy: {order_mode: add, absent_hold_timeout_s: 1}
proposals: {pattern: zipf, per_slot: 9, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 2, offset_ms: random, action: block, target: {ids: [5]}, site: 7}
    - {at_slot: 13, offset_ms: random, action: torn_write, target: {role: coordinator, count: 6}, duration_ms: 7472}
    - {at_slot: 87, offset_ms: random, action: torn_write, target: {all: true}, duration_ms: 1864}
    - {at_slot: 95, offset_ms: random, action: torn_write, target: {role: relay, count: 3}, duration_ms: 191}
    - {at_slot: 27, offset_ms: random, action: clock_step, target: {ids: [6, 8, 7, 0]}, duration_ms: 300, step_ms: 1.731326e+06}
    - {at_slot: 35, offset_ms: random, action: torn_write, target: {random: 5}, duration_ms: 2167}
    - {at_slot: 42, offset_ms: random, action: clock_step, target: {ids: [6, 0, 8]}, duration_ms: 300, step_ms: 12}
    - {at_slot: 47, offset_ms: random, action: clock_step, target: {ids: [6]}, duration_ms: 521, step_ms: 210626}
    - {at_slot: 18, offset_ms: random, action: clock_step, target: {ids: [7]}, duration_ms: 300, every_slots: 10, until_slot: 35, step_ms: 32}
    - {at_slot: 221, offset_ms: random, action: shutdown, target: {random: 1}, duration_ms: 4580}
    - {at_slot: 221, offset_ms: random, action: shutdown, target: {role: coordinator, count: 1}, duration_ms: 733, every_slots: 7, until_slot: 236}
    - {at_slot: 86, action: coordinator_chain, duration_ms: 4, every_slots: 13, until_slot: 87, count: 1}
    - {at_slot: 97, offset_ms: random, action: shutdown, target: {all: true}, duration_ms: 9612, every_slots: 18, until_slot: 129}
    - {at_slot: 32, offset_ms: random, action: clock_step, target: {ids: [6, 7]}, duration_ms: 8034, step_ms: 108}
    - {at_slot: 33, action: coordinator_chain, duration_ms: 300, count: 2}
    - {at_slot: 122, offset_ms: random, action: shutdown, target: {role: relay, count: 2}, duration_ms: 300, every_slots: 20, until_slot: 186}
    - {at_slot: 130, offset_ms: random, action: shutdown, target: {random: 8}, duration_ms: 4107}
    - {at_slot: 233, action: coordinator_chain, duration_ms: 1718, every_slots: 11, until_slot: 236, count: 9}
    - {at_slot: 175, offset_ms: random, action: clock_step, target: {ids: [6, 8]}, duration_ms: 239, step_ms: 16}
    - {at_slot: 146, offset_ms: random, action: clock_step, target: {ids: [8, 6]}, duration_ms: 2118, step_ms: 246}
    - {at_slot: 154, offset_ms: random, action: clock_step, target: {ids: [7, 6, 0]}, duration_ms: 6489, step_ms: 24}
    - {at_slot: 164, offset_ms: random, action: block, target: {ids: [2]}, site: 7}
    - {at_slot: 180, offset_ms: random, action: block, target: {random: 1}, site: 0}
    - {at_slot: 59, action: coordinator_chain, duration_ms: 8, count: 8}
    - {at_slot: 147, offset_ms: random, action: block, target: {ids: [4]}, site: 7}
    - {at_slot: 182, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 236, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 7, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 2921, every_slots: 43, until_slot: 236, direction: out}
    - {at_slot: 1, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 3583, every_slots: 159, until_slot: 236, direction: both}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
