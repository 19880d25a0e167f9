# The old committee was sealed before an added acceptor had started and created its vote log. One empty disk then left the new committee without a quorum.
name: added-acceptor-starts-late
controllers: 4
max_faults: 1
zones: 1
depth: 2
slots: 160
seed: 1
proposals: {pattern: single}
faults:
    - {at_slot: 26, action: kill, target: {ids: [1]}, duration_ms: 5000, disk: empty}
changes:
    - {at_slot: 8, add: 1, start_slot: 60, remove: {ids: [0]}}
simulator: {recovery_slots: 12}
