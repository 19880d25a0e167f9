# The storm on 1,000 controllers, while 20 sites are added, 20 are removed and all 67 acceptors are replaced. Each change must be in force within 30 s.
name: reconfiguration
controllers: 1020
max_faults: 30
zones: 20
depth: 2
slots: 400
seed: 2
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
proposals: {pattern: zipf, per_slot: 100, zipf_exponent: 1.2, min_kw: 0, max_kw: 1000000}
faults:
  - {at_slot: 8, offset_ms: 40, action: kill, target: {zone: 3, count: 17}}
  - {at_slot: 8, offset_ms: 40, action: kill, target: {role: acceptor, count: 10}}
  - {at_slot: 16, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 2000, every_slots: 8}
  - {at_slot: 20, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 300, every_slots: 8}
  - {at_slot: 30, offset_ms: random, action: kill, target: {role: relay, count: 1}, duration_ms: 2000, every_slots: 40}
  - {at_slot: 50, offset_ms: random, action: kill, target: {role: coordinator, count: 1}, duration_ms: 2000, every_slots: 40}
changes:
  - {at_slot: 32, origin: 500, add: 20}
  - {at_slot: 152, origin: 700, remove: {every: 50, offset: 25}}
  - {at_slot: 272, origin: 900, replace_acceptors: {all: true}}
