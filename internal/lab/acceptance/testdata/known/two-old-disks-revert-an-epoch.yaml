# N305: but belongs to epoch
name: two-old-disks-revert-an-epoch
controllers: 5
max_faults: 2
zones: 1
slots: 80
seed: 1
link: {loss_percent: 0}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
    - {at_slot: 12, action: pause, target: {ids: [1, 4]}, duration_ms: 6000}
    - {at_slot: 27, action: pause, target: {ids: [0]}, duration_ms: 6000}
    - {at_slot: 27, action: kill, target: {ids: [2, 3]}, duration_ms: 500, disk: old}
changes:
    - {at_slot: 20, origin: 0, depth: 3}
