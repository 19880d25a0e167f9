# SP13: t acceptors stay down, and all others lose power just after they report a slot that a stride refuses.
name: campaign-111000372
controllers: 17
max_faults: 6
max_excluded: 13
zones: 5
depth: 5
slots: 400
seed: 111000372
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, overhead_bytes: 18}
proposals: {pattern: emergency, per_slot: 2, min_kw: 0, max_kw: 1000000, slot_count: 130, hold_until_lowered: true, active_slots: 11, gap_slots: 65, trend: equal, stagger_slots: 27, repeat_slots: 11}
faults:
    - {at_slot: 140, offset_ms: random, action: kill, target: {ids: [16, 7, 0, 1, 9, 8]}}
    - {at_slot: 181, offset_ms: random, action: power_loss, target: {all: true}, duration_ms: 300, every_slots: 20, until_slot: 236}
    - {at_slot: 28, action: link_change, target: {all: true}, link: {zone_delay_ms: 30}}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
