# A slot is split if every decision refuses the slots of its stride, even after promises for them.
name: promised-slot-is-not-implied
controllers: 18
max_faults: 8
depth: 2
slots: 130
seed: 70490
link: {rate_kbit_s: 10000, delay_ms: 100, jitter_ms: 2, loss_percent: 0, budget_per_slot: 32}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000}
faults: [{at_slot: 11, offset_ms: random, action: kill, target: {random: 8}, duration_ms: 2320}, {at_slot: 70, offset_ms: random, action: kill, target: {random: 7}, duration_ms: 3032}]
simulator: {clock_offset_ms: 4, fsync_ms: 1}
