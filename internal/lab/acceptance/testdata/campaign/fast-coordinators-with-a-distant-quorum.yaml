# Round 1 was as long as the wait limit, so no slot ended the backlog, and every vote was late.
name: fast-coordinators-with-a-distant-quorum
seed: 11
controllers: 12
max_faults: 2
zones: 2
slots: 300
link_overrides: [{target: {zone: random}, declared: true, delay_ms: 100}]
proposals: {pattern: stages, per_slot: 2, stage_count: 4, mean_hold_slots: 10}
faults:
  - {at_slot: 10, action: link_change, target: {all: true}, link: {zone_delay_ms: 100}}
  - {at_slot: 50, action: kill, target: {role: acceptor, count: 2}, duration_ms: 100}
  - {at_slot: 100, action: pause, target: {zone: random}, duration_ms: 3000, every_slots: 5, until_slot: 112}
simulator: {recovery_slots: 40}
