# N332: decided in round 4, expected 1 to 2 with f=0
name: dead-coordinators-during-maintenance
controllers: 5
max_faults: 2
slots: 40
link: {loss_percent: 0}
proposals: {pattern: standing}
faults:
    - {at_slot: 3, action: maintenance, target: {all: true}, duration_ms: 9000}
    - {at_slot: 6, action: kill, target: {ids: [2, 3]}}
