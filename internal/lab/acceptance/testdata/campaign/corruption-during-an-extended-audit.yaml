# The audit first read a corrupt record at its deadline, because the invalid outputs had extended the run.
name: corruption-during-an-extended-audit
controllers: 9
max_faults: 4
slots: 100
link: {loss_percent: 0}
simulator: {recovery_slots: 20}
faults:
    - {at_slot: 70, action: bit_flip, target: {ids: [0]}, count: 400}
    - {at_slot: 81, action: kill, target: {ids: [1]}}
    - {at_slot: 85, action: kill, target: {ids: [2]}}
    - {at_slot: 89, action: kill, target: {ids: [3]}}
