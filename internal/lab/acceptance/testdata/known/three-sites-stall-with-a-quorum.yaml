# TR1: had not decided at
controllers: 3
depth: 7
faults:
- action: kill
  at_slot: 196
  disk: empty
  duration_ms: 2126
  offset_ms: random
  target:
    ids:
    - 2
- action: kill
  at_slot: 162
  disk: keep
  duration_ms: 5419
  offset_ms: random
  target:
    count: 1
    role: acceptor
- action: isolate
  at_slot: 149
  duration_ms: 6203
  target:
    ids:
    - 0
- action: block
  at_slot: 154
  offset_ms: random
  site: 0
  target:
    random: 1
- action: unblock
  at_slot: 157
  offset_ms: random
  site: 0
  target:
    random: 1
link:
  budget_per_slot: 512
  delay_ms: 0
  duplicate_percent: 0
  jitter_ms: 5
  loss_percent: 0
  rate_kbit_s: 1000
link_overrides:
- declared: true
  delay_ms: 30
  jitter_ms: 25
  loss_percent: 1
  rate_kbit_s: 2000
  target:
    random: 1
- budget_per_slot: 32
  declared: true
  rate_kbit_s: 64
  target:
    zone: random
max_faults: 1
name: campaign-2554
proposals:
  active_slots: 36
  gap_slots: 7
  max_kw: 1000000
  min_kw: 0
  pattern: standing
seed: 2554
simulator:
  clock_offset_ms: 1
  fsync_ms: 1
  recovery_slots: 12
slots: 400
zones: 2
