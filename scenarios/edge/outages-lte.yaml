# quiet-lte, in which one site loses its link for a second in every slot.
name: edge-outages-lte
controllers: 1000
max_faults: 16
zones: 10
slots: 240
link: {rate_kbit_s: 1000, delay_ms: 20, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
link_overrides:
  - {target: {every: 10}, declared: true, rate_kbit_s: 10000, delay_ms: 20, jitter_ms: 1, loss_percent: 0.01, budget_per_slot: 512}
  - {target: {every: 5, offset: 1}, declared: true, edge: true, metered: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, budget_per_slot: 64}
  - {target: {every: 5, offset: 3}, declared: true, edge: true, metered: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, budget_per_slot: 64}
proposals: {pattern: stages, per_slot: 40, stage_count: 4, mean_hold_slots: 2400, min_kw: 0, max_kw: 900000}
faults:
  - {at_slot: 4, every_slots: 1, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 1000}
