# The ring counted as failed only after four late decisions, each of which took about 20 slots.
name: late-service-after-a-mass-crash
controllers: 30
max_faults: 2
zones: 1
slots: 140
simulator: {recovery_slots: 12}
seed: 1
link: {rate_kbit_s: 64, delay_ms: 9, budget_per_slot: 32}
proposals: {pattern: single, slot_count: 8}
max_excluded: 29
faults: [{at_slot: 50, action: kill, target: {ids: [2, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29]}}]
