# TR1: although each instance between them was decided within
controllers: 4
depth: 2
link:
  budget_per_slot: 96
  delay_ms: 5
  duplicate_percent: 2
  jitter_ms: 2
  loss_percent: 0.1
  rate_kbit_s: 512
link_overrides:
- delay_ms: 100
  target:
    random: 1
max_faults: 1
name: campaign-2697
proposals:
  max_kw: 1000000
  min_kw: 0
  pattern: all
seed: 2697
simulator:
  clock_offset_ms: 1
  fsync_ms: 4
  recovery_slots: 12
slots: 640
zones: 1
