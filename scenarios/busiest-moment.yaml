# Coordinators and relays die in the middle of their broadcasts.
name: busiest-moment
controllers: 1000
max_faults: 30
zones: 20
depth: 2
slots: 2400
seed: 12
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
proposals: {pattern: zipf, per_slot: 100, zipf_exponent: 1.2, min_kw: 0, max_kw: 1000000}
faults:
  - {at_slot: 8, offset_ms: 40, action: kill, target: {role: coordinator, count: 1}, duration_ms: 2000, every_slots: 16}
  - {at_slot: 12, offset_ms: 72, action: kill, target: {role: coordinator, count: 1}, duration_ms: 2000, every_slots: 16}
  - {at_slot: 16, offset_ms: 78, action: kill, target: {role: relay, count: 10}, duration_ms: 2000, every_slots: 16}
  - {at_slot: 20, offset_ms: 15, action: kill, target: {role: relay, count: 10}, duration_ms: 2000, every_slots: 16}
