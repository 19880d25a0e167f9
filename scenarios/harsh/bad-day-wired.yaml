# A wired grid with gateway CPUs, NTP clocks, flash disks, shared trunks and constant outages. A quarter of the sites fail in three waves.
name: bad-day-wired
controllers: 2500
max_faults: 16
max_excluded: 1000
zones: 25
slots: 200
link: {rate_kbit_s: 2000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
trunk_kbit_s: 4000
link_overrides:
  - {target: {every: 10}, declared: true, rate_kbit_s: 50000, delay_ms: 3, jitter_ms: 1, loss_percent: 0.01, budget_per_slot: 1024}
proposals: {pattern: emergency, per_slot: 20, trend: rising, gap_slots: 8, active_slots: 200, repeat_slots: 11, slot_count: 2400, hold_until_lowered: true, min_kw: 50000, max_kw: 900000}
simulator: {cpu_factor: 20, clock_offset_ms: 5, fsync_ms: 5}
faults:
  - {at_slot: 41, offset_ms: random, action: partition, target: {zone: 6}}
  - {at_slot: 41, offset_ms: random, action: partition, target: {zone: 7}}
  - {at_slot: 85, offset_ms: random, action: power_loss, target: {random: 225}}
  - {at_slot: 129, offset_ms: random, action: kill, target: {zone: 15}}
  - {at_slot: 129, offset_ms: random, action: kill, target: {zone: 16}}
  - {at_slot: 4, every_slots: 2, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 900}
  - {at_slot: 5, every_slots: 4, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 300}
