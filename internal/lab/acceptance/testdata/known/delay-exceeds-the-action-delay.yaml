# N270: no recovery
name: delay-exceeds-the-action-delay
controllers: 9
max_faults: 2
slots: 120
proposals: {pattern: stages, per_slot: 2, stage_count: 4, mean_hold_slots: 10}
faults:
  - {at_slot: 10, action: link_change, target: {all: true}, link: {delay_ms: 300}}
simulator: {recovery_slots: 40}
