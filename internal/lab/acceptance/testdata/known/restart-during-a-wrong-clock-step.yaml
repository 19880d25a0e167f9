# S15: was invalid for
name: campaign-1200118
controllers: 5
max_faults: 1
max_excluded: 4
zones: 1
depth: 2
slots: 400
seed: 1200118
link: {rate_kbit_s: 512, delay_ms: 1, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 96}
link_overrides:
    - {target: {all: true}, delay_ms: 100}
proposals: {pattern: emergency, per_slot: 5, min_kw: 0, max_kw: 1000000, slot_count: 174, hold_until_lowered: true, active_slots: 184, gap_slots: 95, trend: rising, stagger_slots: 5, repeat_slots: 2}
faults:
    - {at_slot: 236, offset_ms: random, action: disk_full, target: {ids: [0, 3, 4]}, duration_ms: 300}
    - {at_slot: 239, action: kill, target: {ids: [0, 3, 4]}, duration_ms: 100}
    - {at_slot: 235, offset_ms: random, action: clock_step, target: {ids: [0, 1]}, duration_ms: 2162, step_ms: 58}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
