# A day of rota blocks in two minutes, beside a relay's undervoltage scheme and a grid-wide order.
# The site that took the rota is destroyed, sites crash at a change of blocks, and then everyone loses power.
name: rota-day
controllers: 40
max_faults: 3
zones: 4
slots: 520
seed: 3
proposals: {pattern: stages, per_slot: 1, stage_count: 2, mean_hold_slots: 200, max_kw: 0}
groups:
  sheddable_kw: [8000, 12000, 20000]
  declare:
    - {name: North, sites: {zone: 0}}
    - {name: North/Pocket, sites: {ids: [1, 2, 3]}, raise_sites: {ids: [1]}, max_kw: 20000}
    - {name: A, sites: {every: 4, offset: 0}}
    - {name: B, sites: {every: 4, offset: 1}}
    - {name: C, sites: {every: 4, offset: 2}}
  commands:
    - {at_slot: 4, action: order, origin: 39, groups: [A], all: true, from_slot: 20, slot_count: 80}
    - {at_slot: 5, action: order, origin: 39, groups: [B], all: true, from_slot: 100, slot_count: 80}
    - {at_slot: 6, action: order, origin: 39, groups: [C], all: true, from_slot: 180, slot_count: 80}
    - {at_slot: 7, action: order, origin: 39, groups: [A], all: true, from_slot: 260, slot_count: 80}
    - {at_slot: 8, action: order, origin: 39, groups: [B], all: true, from_slot: 340, slot_count: 80}
    - {at_slot: 9, action: order, origin: 39, groups: [C], all: true, from_slot: 420, slot_count: 80}
    - {at_slot: 60, action: raise, origin: 1, groups: [North/Pocket], kw: 12000}
    - {at_slot: 130, action: order, origin: 20, groups: [North], percent: 25}
    - {at_slot: 380, action: release, origin: 20, groups: [North, North/Pocket]}
faults:
  - {at_slot: 15, action: kill, target: {ids: [39]}}
  - {at_slot: 99, offset_ms: 200, action: kill, target: {ids: [4, 5]}, duration_ms: 5000}
  - {at_slot: 150, action: order, target: {ids: [20]}, setpoint_kw: 50000, slot_count: 200}
  - {at_slot: 280, action: power_loss, target: {all: true}, duration_ms: 3000}
