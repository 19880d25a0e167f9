# Every 5 s, 30 controllers of one zone fail at the same instant.
name: zone-failure
controllers: 1000
max_faults: 30
zones: 20
depth: 2
slots: 2400
seed: 11
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
proposals: {pattern: zipf, per_slot: 100, zipf_exponent: 1.2, min_kw: 0, max_kw: 1000000}
faults:
  - {at_slot: 8, offset_ms: random, action: kill, target: {zone: random, count: 30}, duration_ms: 2000, every_slots: 20}
