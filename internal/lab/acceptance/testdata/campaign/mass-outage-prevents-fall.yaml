# Two of five zones shut down before any site has asked for load. The running sites then ask for load, and later for 0 kW.
# The absent sites have no bounds, so the output must fall without a command.
name: mass-outage-prevents-fall
controllers: 120
max_faults: 10
max_excluded: 49
zones: 5
slots: 100
seed: 1
link: {loss_percent: 0}
proposals: {pattern: emergency, per_slot: 120, gap_slots: 40, active_slots: 20, slot_count: 2400, min_kw: 40000, max_kw: 40000}
faults:
  - {at_slot: 8, action: shutdown, target: {zone: 0}}
  - {at_slot: 20, action: shutdown, target: {zone: 1}}
