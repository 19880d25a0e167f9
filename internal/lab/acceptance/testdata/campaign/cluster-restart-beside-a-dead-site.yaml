# Controllers outside the committee have no vote log, so their kept disks counted as empty. The groups of a dead one then prevented every fall.
name: cluster-restart-beside-a-dead-site
controllers: 16
max_faults: 1
zones: 4
slots: 140
seed: 1
proposals: {pattern: emergency, per_slot: 16, min_kw: 0, max_kw: 1000000, trend: distinct, gap_slots: 40, active_slots: 40, repeat_slots: 1, slot_count: 8, hold_until_lowered: true}
faults:
    - {at_slot: 4, action: kill, target: {ids: [10]}}
    - {at_slot: 56, action: kill, target: {all: true}, duration_ms: 500}
