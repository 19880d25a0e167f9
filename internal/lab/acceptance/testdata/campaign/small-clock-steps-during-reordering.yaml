# Reordering widened the clock bound, and three small steps added up within it.
name: campaign-103792
controllers: 21
max_faults: 9
zones: 1
depth: 7
slots: 400
seed: 103792
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 5, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 32, offset_ms: random, action: loss_burst, target: {all: true}, duration_ms: 98, direction: in, loss_percent: 97}
    - {at_slot: 26, offset_ms: random, action: release, target: {random: 1}, every_slots: 21, until_slot: 52}
    - {at_slot: 14, offset_ms: random, action: reorder, target: {all: true}, duration_ms: 3270, every_slots: 16, until_slot: 51, reorder_percent: 41, reorder_ms: 124}
    - {at_slot: 17, offset_ms: random, action: clock_step, target: {ids: [11]}, duration_ms: 6960, every_slots: 6, until_slot: 29, step_ms: -23}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
