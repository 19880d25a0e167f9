# A withdrawal was confirmed while other sites' overdue raises, rounded up to its value, kept the floor.
name: campaign-7700768
controllers: 11
max_faults: 2
zones: 9
depth: 2
slots: 400
seed: 2
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 128}
policy: {confirmation_count: 5}
proposals: {pattern: emergency, per_slot: 11, min_kw: 0, max_kw: 1000000, slot_count: 345600, hold_until_lowered: true, active_slots: 20, gap_slots: 100, trend: rising, stagger_slots: 2, repeat_slots: 6}
faults:
    - {at_slot: 219, offset_ms: random, action: wrong_config, target: {role: coordinator, count: 11}, duration_ms: 7475}
    - {at_slot: 100, offset_ms: random, action: maintenance, target: {role: relay, count: 1}, duration_ms: 310}
    - {at_slot: 80, offset_ms: random, action: kill, target: {ids: [4, 3]}, duration_ms: 2101, disk: old}
    - {at_slot: 201, offset_ms: random, action: fsync_error, target: {ids: [6, 2, 3, 10, 1, 7, 9, 5]}, duration_ms: 9441}
    - {at_slot: 240, action: kill, target: {ids: [6, 2, 3, 10, 1, 7, 9, 5]}, duration_ms: 100}
    - {at_slot: 196, offset_ms: random, action: power_loss, target: {random: 6}, duration_ms: 4702}
    - {at_slot: 115, action: link_change, target: {all: true}, link: {zone_delay_ms: 80}}
simulator: {clock_offset_ms: 4, fsync_ms: 4, recovery_slots: 12}
