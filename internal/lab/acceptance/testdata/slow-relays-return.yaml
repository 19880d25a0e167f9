# Eight of the 50 fibre sites have failed over to LTE, which only the decided rosters record. They are cut off for 6 s.
# The crash changes the roster meanwhile, so they return without a recent one.
name: slow-relays-return
controllers: 300
max_faults: 12
zones: 6
depth: 2
slots: 70
seed: 1
link: {rate_kbit_s: 256, delay_ms: 25, jitter_ms: 20, loss_percent: 0.5, budget_per_slot: 24, overhead_bytes: 62}
link_overrides:
  - {target: {zone: 0}, declared: true, rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 1, loss_percent: 0.01, budget_per_slot: 160, overhead_bytes: 26}
  - {target: {ids: [3, 9, 15, 21, 27, 33, 39, 45]}, declared: false, rate_kbit_s: 128, delay_ms: 25, jitter_ms: 20, loss_percent: 0.5, budget_per_slot: 160, overhead_bytes: 62}
proposals: {pattern: stages, per_slot: 11, stage_count: 6, mean_hold_slots: 2, min_kw: 0, max_kw: 4600000}
faults:
  - {at_slot: 4, action: isolate, target: {ids: [3, 9, 15, 21, 27, 33, 39, 45]}, direction: both, duration_ms: 6000}
  - {at_slot: 12, action: kill, target: {ids: [200]}, duration_ms: 60000}
