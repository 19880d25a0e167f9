# Every decision was late, so the newest gap took all fetches, and an older one was never filled.
name: growing-gap-starves-older-gaps
seed: 8
controllers: 12
max_faults: 2
zones: 2
slots: 300
link_overrides: [{target: {zone: random}, declared: true, delay_ms: 100}]
proposals: {pattern: stages, per_slot: 2, stage_count: 4, mean_hold_slots: 10}
faults:
  - {at_slot: 10, action: link_change, target: {all: true}, link: {zone_delay_ms: 60}}
  - {at_slot: 50, action: kill, target: {role: acceptor, count: 2}, duration_ms: 100}
  - {at_slot: 100, action: pause, target: {zone: random}, duration_ms: 3000, every_slots: 5, until_slot: 112}
simulator: {recovery_slots: 40}
