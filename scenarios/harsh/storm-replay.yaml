# The reference storm, with the wake-up delays that ten noisy virtual machines had in it. Every wake-up is late.
name: storm-replay
controllers: 1000
max_faults: 30
max_excluded: 200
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
simulator: {host_trace: {path: host-delays-storm.csv, delays_every_wake: true}}
