# 27 fast sites of a mostly cellular cluster are cut off for 15 s.
name: fast-sites-cut-off
controllers: 990
max_faults: 30
zones: 21
slots: 200
seed: 2
link: {rate_kbit_s: 256, delay_ms: 25, jitter_ms: 20, loss_percent: 0.5, budget_per_slot: 24, overhead_bytes: 62}
link_overrides:
  - {target: {every: 11, offset: 4}, declared: true, rate_kbit_s: 64, delay_ms: 10, jitter_ms: 2, budget_per_slot: 16, overhead_bytes: 7}
  - {target: {zone: 12}, declared: true, rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 1, loss_percent: 0.01, budget_per_slot: 160}
  - {target: {zone: 13}, declared: true, rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 1, loss_percent: 0.01, budget_per_slot: 160}
  - {target: {zone: 14}, declared: true, rate_kbit_s: 1536, delay_ms: 3, jitter_ms: 1, loss_percent: 0.02, budget_per_slot: 96}
  - {target: {zone: 2}, declared: true, rate_kbit_s: 96, delay_ms: 35, jitter_ms: 25, loss_percent: 1.5, budget_per_slot: 16, overhead_bytes: 14, burst_ms: 100}
  - {target: {ids: [564, 565, 571, 590, 611, 612, 640]}, declared: false, rate_kbit_s: 256, delay_ms: 25, jitter_ms: 20, loss_percent: 0.5}
  - {target: {ids: [0, 1, 2, 3, 5, 6, 236, 237, 238, 239, 240, 241, 242, 800, 801, 802, 803]}, declared: false, rate_kbit_s: 96, delay_ms: 55, jitter_ms: 45, loss_percent: 2, burst_ms: 160}
trunk_kbit_s: 20000
proposals: {pattern: stages, per_slot: 11, stage_count: 6, mean_hold_slots: 5, min_kw: 0, max_kw: 1000000}
faults:
  - {at_slot: 40, offset_ms: random, action: isolate, target: {zone: 12, count: 27}, direction: both, duration_ms: 15000}
