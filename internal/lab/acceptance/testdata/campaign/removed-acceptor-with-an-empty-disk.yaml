# A removed acceptor that had lost its disk did not answer the handover, so the new committee never decided.
name: campaign-1234
controllers: 4
max_faults: 1
zones: 3
depth: 2
slots: 760
seed: 1234
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 5, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, declared: true, rate_kbit_s: 128, budget_per_slot: 64}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 20, slot_count: 194}
faults:
    - {at_slot: 109, offset_ms: random, action: kill, target: {role: coordinator, count: 1}, duration_ms: 300, every_slots: 2, until_slot: 126, disk: keep}
    - {at_slot: 127, offset_ms: random, action: kill, target: {ids: [2]}, duration_ms: 2140, disk: empty}
    - {at_slot: 148, offset_ms: random, action: kill, target: {ids: [1, 2]}, duration_ms: 300, disk: keep}
    - {at_slot: 136, offset_ms: random, action: power_loss, target: {role: relay, count: 1}, duration_ms: 5068}
changes:
    - {at_slot: 10, replace_acceptors: {role: acceptor, count: 1}, max_faults: 1, depth: 8}
    - {at_slot: 72, add: 1, start_slot: 134, remove: {ids: [2]}}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
