# N304: restarts during one removal prevented the removal of a dead holder.
name: removals-beside-a-dead-holder
controllers: 12
max_faults: 3
zones: 4
slots: 170
seed: 1
link: {loss_percent: 0}
proposals: {pattern: stages, per_slot: 12, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 4}
faults:
    - {at_slot: 12, action: kill, target: {ids: [11]}}
    - {at_slot: 44, action: kill, target: {ids: [1, 4]}, duration_ms: 1150}
changes:
    - {at_slot: 20, origin: 10, remove: {ids: [0]}}
    - {at_slot: 80, origin: 10, remove: {ids: [11]}}
simulator: {recovery_slots: 12}
