# No round could poll all of the dead, so each draft of the committee returned the roles to some of them.
name: mass-crash-on-narrow-links
controllers: 30
max_faults: 2
zones: 1
slots: 480
simulator: {recovery_slots: 12}
seed: 1
link: {rate_kbit_s: 64, delay_ms: 9, budget_per_slot: 32}
proposals: {pattern: single, slot_count: 8}
max_excluded: 29
faults: [{at_slot: 50, action: kill, target: {ids: [2, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29]}}]
