# A site that was added as an acceptor counted as a lost disk, so one further empty disk left the new committee without a quorum.
name: added-acceptor-and-an-empty-disk
controllers: 4
max_faults: 1
zones: 1
depth: 2
slots: 120
seed: 1
proposals: {pattern: single}
faults:
    - {at_slot: 26, action: kill, target: {ids: [1]}, duration_ms: 5000, disk: empty}
changes:
    - {at_slot: 8, add: 1, start_slot: 4, remove: {ids: [0]}}
simulator: {recovery_slots: 12}
