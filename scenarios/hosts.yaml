# No faults of its own: for runs on several hosts, where the faults come from outside.
name: hosts
controllers: 1000
max_faults: 30
zones: 20
depth: 2
slots: 1200
seed: 41
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
proposals: {pattern: zipf, per_slot: 100, zipf_exponent: 1.2, min_kw: 0, max_kw: 1000000}
