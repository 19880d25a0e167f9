# N1080: decided in round 5, expected 1 to 4 with f=3
name: three-of-seven-crash
controllers: 7
max_faults: 3
zones: 7
slots: 130
seed: 28
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0, budget_per_slot: 96}
link_overrides: [{target: {random: 2}, declared: true, delay_ms: 100}]
proposals: {pattern: emergency, per_slot: 7, min_kw: 0, max_kw: 1000000, slot_count: 345600, active_slots: 6, gap_slots: 10}
faults:
  - {at_slot: 10, offset_ms: random, action: kill, target: {random: 3}, duration_ms: 3224, every_slots: 40, until_slot: 90, disk: keep}
simulator: {clock_offset_ms: 1, fsync_ms: 1}
