# A rounded correction overrode the lower limit from the same census's requests, so the output fell two slots late.
name: campaign-4782
controllers: 19
max_faults: 1
zones: 8
depth: 2
slots: 400
seed: 4782
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 128}
policy: {confirmation_count: 4, order_mode: add, absent_hold_timeout_s: 8}
proposals: {pattern: emergency, per_slot: 19, min_kw: 0, max_kw: 1000000, slot_count: 8, hold_until_lowered: true, active_slots: 98, gap_slots: 68, trend: falling, stagger_slots: 7, repeat_slots: 38}
faults:
    - {at_slot: 6, offset_ms: random, action: partition, target: {zone: random}, duration_ms: 87, direction: out}
    - {at_slot: 31, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 300, direction: in}
    - {at_slot: 68, offset_ms: random, action: wrong_config, target: {role: acceptor, count: 1}, duration_ms: 300, every_slots: 3, until_slot: 100}
    - {at_slot: 88, offset_ms: random, action: clock_drift, target: {ids: [3, 8]}, duration_ms: 300, every_slots: 2, until_slot: 144, drift_ppm: -2915}
    - {at_slot: 234, offset_ms: random, action: shutdown, target: {role: relay, count: 16}, duration_ms: 300}
    - {at_slot: 69, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 69, offset_ms: random, action: release_absent, target: {random: 1}}
    - {at_slot: 33, offset_ms: random, action: release_absent, target: {random: 1}}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
