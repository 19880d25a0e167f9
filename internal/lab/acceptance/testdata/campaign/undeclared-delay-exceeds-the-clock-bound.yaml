# The clock bound and the frame limit of marks followed a roster that states at most 137 ms, so sites outside the committee were fenced.
name: undeclared-delay-exceeds-the-clock-bound
controllers: 9
max_faults: 2
slots: 500
proposals: {pattern: stages, per_slot: 2, stage_count: 4, mean_hold_slots: 10}
faults:
  - {at_slot: 10, action: link_change, target: {all: true}, link: {delay_ms: 200}}
simulator: {recovery_slots: 40}
