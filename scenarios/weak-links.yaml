# The storm, with a tenth of the links twice as slow or five times as lossy.
name: weak-links
controllers: 1000
max_faults: 30
zones: 20
depth: 2
slots: 2400
seed: 14
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
proposals: {pattern: zipf, per_slot: 100, zipf_exponent: 1.2, min_kw: 0, max_kw: 1000000}
link_overrides:
  - {target: {random: 40}, rate_kbit_s: 500, delay_ms: 10, jitter_ms: 4}
  - {target: {random: 15}, rate_kbit_s: 500}
  - {target: {random: 15}, delay_ms: 10}
  - {target: {random: 35}, loss_percent: 0.5}
faults:
  - {at_slot: 8, offset_ms: 40, action: kill, target: {zone: 3, count: 17}}
  - {at_slot: 8, offset_ms: 40, action: kill, target: {role: acceptor, count: 10}}
  - {at_slot: 16, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 2000, every_slots: 8}
  - {at_slot: 20, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 300, every_slots: 8}
  - {at_slot: 30, offset_ms: random, action: kill, target: {role: relay, count: 1}, duration_ms: 2000, every_slots: 40}
  - {at_slot: 50, offset_ms: random, action: kill, target: {role: coordinator, count: 1}, duration_ms: 2000, every_slots: 40}
