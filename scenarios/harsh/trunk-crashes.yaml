# trunk-collapse.yaml in which 12 sites of a zone and 10 relays crash just before a rise, and others keep crashing and pausing.
name: trunk-crashes
controllers: 300
max_faults: 30
zones: 6
slots: 160
trunk_kbit_s: 1000
proposals: {pattern: emergency, per_slot: 20, trend: rising, gap_slots: 8, active_slots: 160, repeat_slots: 11, slot_count: 2400, hold_until_lowered: true, min_kw: 50000, max_kw: 900000}
faults:
  - {at_slot: 18, offset_ms: 40, action: kill, target: {zone: 3, count: 12}}
  - {at_slot: 18, offset_ms: 40, action: kill, target: {role: relay, count: 10}}
  - {at_slot: 16, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 2000, every_slots: 8}
  - {at_slot: 20, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 300, every_slots: 8}
  - {at_slot: 30, offset_ms: random, action: kill, target: {role: relay, count: 1}, duration_ms: 2000, every_slots: 40}
  - {at_slot: 50, offset_ms: random, action: kill, target: {role: coordinator, count: 1}, duration_ms: 2000, every_slots: 40}
