# After a fall of the stride, no acceptor opened the instances whose slots had already begun.
name: stride-falls-on-long-links
controllers: 9
max_faults: 1
depth: 2
slots: 130
seed: 70015
link: {rate_kbit_s: 10000, delay_ms: 100, jitter_ms: 2, loss_percent: 0, budget_per_slot: 32}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000}
faults: [{at_slot: 11, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 438}, {at_slot: 70, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 5881}]
simulator: {clock_offset_ms: 4, fsync_ms: 1}
