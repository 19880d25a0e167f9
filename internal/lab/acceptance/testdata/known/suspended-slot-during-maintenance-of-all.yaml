# N1220: too little load is shed: the output is 0 kW
# A false report of the checker: no controller applies the slot. See journal/bugs/n1220-suspended-slot-counts-as-applied.md.
name: suspended-slot-during-maintenance-of-all
controllers: 4
max_faults: 1
zones: 3
slots: 110
seed: 1
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 0, loss_percent: 1, budget_per_slot: 128}
proposals: {pattern: stages, per_slot: 3, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 1, slot_count: 145}
faults:
    - {at_slot: 56, offset_ms: 100, action: power_loss, target: {ids: [0]}, duration_ms: 5840}
    - {at_slot: 69, offset_ms: 200, action: release, target: {ids: [1]}}
    - {at_slot: 70, offset_ms: 150, action: power_loss, target: {ids: [3]}, duration_ms: 1337}
    - {at_slot: 72, action: maintenance, target: {all: true}, duration_ms: 7350}
simulator: {clock_offset_ms: 4, fsync_ms: 1}
