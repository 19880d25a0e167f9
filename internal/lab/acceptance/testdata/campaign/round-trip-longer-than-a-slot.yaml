# Every quorum spanned 160 ms. All slots promised at their wait limits, which made every vote late.
name: round-trip-longer-than-a-slot
controllers: 8
max_faults: 2
zones: 2
depth: 2
slots: 400
seed: 13005396
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {zone: random}, declared: true, delay_ms: 100, budget_per_slot: 64}
policy: {confirmation_count: 6, min_hold_s: 0.5}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 2, mean_hold_slots: 3, slot_count: 3}
faults:
    - {at_slot: 73, offset_ms: random, action: kill, target: {ids: [3, 2]}, duration_ms: 50, disk: old}
    - {at_slot: 81, offset_ms: random, action: kill, target: {ids: [3, 2]}, duration_ms: 45, every_slots: 9, until_slot: 87, disk: empty}
    - {at_slot: 143, offset_ms: random, action: slow_disk, target: {random: 2}, duration_ms: 300, every_slots: 19, until_slot: 177, fsync_ms: 25}
    - {at_slot: 153, offset_ms: random, action: torn_write, target: {all: true}, duration_ms: 369}
    - {at_slot: 34, offset_ms: random, action: block, target: {random: 1}, site: 6}
    - {at_slot: 38, offset_ms: random, action: kill, target: {ids: [3]}, duration_ms: 329, disk: old}
    - {at_slot: 224, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 3079, every_slots: 5, until_slot: 236}
    - {at_slot: 192, action: link_change, target: {all: true}, link: {zone_delay_ms: 60}}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
