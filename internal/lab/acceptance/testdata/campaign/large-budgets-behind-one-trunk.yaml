# All roles went to the one zone with large budgets, whose trunk could not carry them.
name: large-budgets-behind-one-trunk
seed: 1
controllers: 144
max_faults: 3
zones: 6
slots: 90
link: {budget_per_slot: 48}
link_overrides:
  - {target: {zone: 0}, declared: true, budget_per_slot: 128}
trunk_kbit_s: 640
proposals: {pattern: emergency, per_slot: 144, slot_count: 200, hold_until_lowered: true, active_slots: 12, gap_slots: 18, trend: distinct}
simulator: {recovery_slots: 60}
