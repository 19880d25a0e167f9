# Three sites return just before a rise, and two of them coordinate its slot.
name: campaign-330000141
controllers: 7
max_faults: 2
zones: 3
depth: 2
slots: 400
seed: 330000141
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
    - {target: {random: 1}, overhead_bytes: 56}
    - {target: {random: 1}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1, budget_per_slot: 64}
trunk_kbit_s: 1000
policy: {confirmation_count: 1, absent_hold_timeout_s: 1}
proposals: {pattern: emergency, per_slot: 7, min_kw: 0, max_kw: 1000000, slot_count: 7, hold_until_lowered: true, active_slots: 16, gap_slots: 56, trend: rising, stagger_slots: 6, repeat_slots: 1}
faults:
    - {at_slot: 143, offset_ms: random, action: clock_drift, target: {random: 1}, duration_ms: 300, every_slots: 23, until_slot: 153, drift_ppm: -50}
    - {at_slot: 130, offset_ms: random, action: pause, target: {role: coordinator, count: 2}, duration_ms: 2}
    - {at_slot: 133, offset_ms: random, action: wrong_key, target: {random: 1}, duration_ms: 2511, every_slots: 9, until_slot: 206}
    - {at_slot: 148, offset_ms: random, action: order, target: {ids: [0]}, setpoint_kw: 0}
    - {at_slot: 57, offset_ms: random, action: wrong_config, target: {role: relay, count: 6}, duration_ms: 2082, every_slots: 21, until_slot: 58}
    - {at_slot: 56, offset_ms: random, action: wrong_key, target: {random: 2}, duration_ms: 300}
    - {at_slot: 66, offset_ms: random, action: clock_drift, target: {ids: [4, 0]}, duration_ms: 690, drift_ppm: -5529}
    - {at_slot: 67, offset_ms: random, action: wrong_key, target: {all: true}, duration_ms: 300}
    - {at_slot: 146, offset_ms: random, action: order, target: {random: 1}, every_slots: 7, until_slot: 176, setpoint_kw: 1982588, slot_count: 1}
    - {at_slot: 102, offset_ms: random, action: wrong_key, target: {zone: random}, duration_ms: 300}
    - {at_slot: 103, offset_ms: random, action: isolate, target: {random: 3}, duration_ms: 5788, direction: both}
    - {at_slot: 56, offset_ms: random, action: wrong_key, target: {role: coordinator, count: 4}, duration_ms: 746}
    - {at_slot: 65, offset_ms: random, action: wrong_config, target: {role: acceptor, count: 1}, duration_ms: 300, every_slots: 2, until_slot: 73}
    - {at_slot: 57, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 0, slot_count: 6}
    - {at_slot: 55, offset_ms: random, action: clock_drift, target: {all: true}, duration_ms: 300, drift_ppm: -44}
    - {at_slot: 56, offset_ms: random, action: wrong_config, target: {random: 2}, duration_ms: 2260}
    - {at_slot: 200, offset_ms: random, action: wrong_config, target: {random: 6}, duration_ms: 496, every_slots: 21, until_slot: 214}
    - {at_slot: 177, action: link_change, target: {all: true}, duration_ms: 5237, link: {zone_delay_ms: 60}}
simulator: {clock_offset_ms: 0, fsync_ms: 4, recovery_slots: 12}
