# T1: and no datagram lost or late
name: crashes-beside-long-links
controllers: 17
max_faults: 5
zones: 3
depth: 2
slots: 130
seed: 5363
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 2, loss_percent: 0, budget_per_slot: 128}
link_overrides: [{target: {every: 2, offset: 0}, declared: true, overhead_bytes: 120}, {target: {zone: random}, declared: true, delay_ms: 100}]
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, active_slots: 24, gap_slots: 8}
faults: [{at_slot: 11, offset_ms: random, action: kill, target: {random: 5}, duration_ms: 4355}, {at_slot: 70, offset_ms: random, action: kill, target: {random: 5}, duration_ms: 975}]
simulator: {clock_offset_ms: 4, fsync_ms: 1}
