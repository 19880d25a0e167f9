# The slots that the stride left out after a late decision waited for recovery.
name: late-decision-implies-slots
controllers: 7
max_faults: 3
depth: 2
slots: 130
seed: 70108
link: {rate_kbit_s: 64, delay_ms: 100, jitter_ms: 2, loss_percent: 0, budget_per_slot: 128}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000}
faults: [{at_slot: 11, offset_ms: random, action: kill, target: {random: 2}, duration_ms: 1904}, {at_slot: 70, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 2753}]
simulator: {clock_offset_ms: 4, fsync_ms: 1}
