# Every holder of the configuration had a rotating role in every slot, so none served the controllers with empty disks.
name: all-holders-are-busy
controllers: 11
max_faults: 4
zones: 2
depth: 2
slots: 130
seed: 1
link: {budget_per_slot: 32}
proposals: {pattern: single}
faults:
    - {at_slot: 40, action: kill, target: {ids: [0, 2, 8, 9]}, duration_ms: 2000, disk: empty}
changes:
    - {at_slot: 4, depth: 3}
simulator: {recovery_slots: 12}
