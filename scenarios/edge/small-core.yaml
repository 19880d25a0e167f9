# Seven core sites vote, take all roles, and are the hubs of 193 edge sites.
name: edge-small-core
controllers: 200
max_faults: 2
zones: 7
slots: 200
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128, edge: true}
link_overrides:
  - {target: {ids: [0, 29, 58, 87, 116, 145, 174]}, declared: true, rate_kbit_s: 20000, delay_ms: 5, jitter_ms: 1, loss_percent: 0.01, budget_per_slot: 1024, edge: false}
proposals: {pattern: zipf, per_slot: 20, zipf_exponent: 1.2, min_kw: 0, max_kw: 1000000}
