# A draft and its roster left in different datagrams, and round 1's coordinators disagreed.
name: campaign-6982
controllers: 3
max_faults: 1
zones: 2
depth: 5
slots: 400
seed: 6982
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 5, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 128}
policy: {min_hold_s: 0.5}
proposals: {pattern: stages, per_slot: 2, min_kw: 0, max_kw: 1000000, stage_count: 2, mean_hold_slots: 1, slot_count: 5}
faults:
    - {at_slot: 13, offset_ms: random, action: torn_write, target: {all: true}, duration_ms: 582}
    - {at_slot: 22, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 979, every_slots: 10, until_slot: 73, disk: old}
    - {at_slot: 37, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 452, disk: empty}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
