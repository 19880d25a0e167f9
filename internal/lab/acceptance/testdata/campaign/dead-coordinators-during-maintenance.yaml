# Dead sites coordinated while others ran in maintenance, so that slots took 4 rounds.
name: dead-coordinators-during-maintenance
controllers: 5
max_faults: 2
slots: 40
link: {loss_percent: 0}
proposals: {pattern: standing}
faults:
    - {at_slot: 3, action: maintenance, target: {all: true}, duration_ms: 9000}
    - {at_slot: 6, action: kill, target: {ids: [2, 3]}}
