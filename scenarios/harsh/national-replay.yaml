# growth/national.yaml, with the wake-up delays that 25 noisy virtual machines had in it, as one stall in each slot.
name: national-replay
controllers: 2500
max_faults: 30
max_excluded: 500
zones: 25
slots: 280
link: {rate_kbit_s: 1000, delay_ms: 20, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
link_overrides:
  - {target: {every: 10}, declared: true, rate_kbit_s: 10000, delay_ms: 20, jitter_ms: 1, loss_percent: 0.01, budget_per_slot: 512}
  - {target: {every: 5, offset: 1}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, budget_per_slot: 64}
  - {target: {every: 5, offset: 3}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, budget_per_slot: 64}
proposals: {pattern: emergency, per_slot: 40, trend: rising, gap_slots: 40, active_slots: 40, repeat_slots: 4, slot_count: 20, hold_until_lowered: true, min_kw: 50000, max_kw: 900000}
faults:
  - {at_slot: 10, offset_ms: random, action: kill, target: {zone: 3}}
  - {at_slot: 40, action: isolate, target: {zone: 4, count: 50}}
  - {at_slot: 100, offset_ms: random, action: kill, target: {random: 50}}
  - {at_slot: 200, action: kill, target: {zone: 9, count: 50}}
  - {at_slot: 16, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 2000, every_slots: 20}
simulator: {host_trace: {path: host-delays-national.csv}}
