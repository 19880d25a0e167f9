# N1223: the inhibits of all sites exceeded the budget of the acceptors.
name: all-sites-inhibit-at-once
controllers: 120
max_faults: 3
zones: 6
depth: 2
slots: 40
seed: 1
link: {rate_kbit_s: 10000, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 96}
feeders: {max_per_site: 2, min_kw: 36, max_kw: 255}
proposals: {pattern: zipf, per_slot: 3, min_kw: 0, max_kw: 10000}
faults:
    - {at_slot: 4, action: inhibit, target: {all: true}, duration_ms: 4000, point: 1}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
