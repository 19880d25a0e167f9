controllers: 9
depth: 7
faults:
- action: maintenance
  at_slot: 5
  duration_ms: 300
  offset_ms: random
  target:
    random: 3
- action: fsync_error
  at_slot: 112
  duration_ms: 4
  offset_ms: random
  target:
    ids:
    - 1
    - 3
    - 5
    - 2
    - 8
    - 6
    - 7
- action: kill
  at_slot: 114
  duration_ms: 100
  target:
    ids:
    - 1
    - 3
    - 5
    - 2
    - 8
    - 6
    - 7
- action: fsync_error
  at_slot: 38
  duration_ms: 4874
  offset_ms: random
  target:
    ids:
    - 3
    - 4
    - 6
    - 8
    - 0
    - 1
- action: kill
  at_slot: 59
  duration_ms: 100
  target:
    ids:
    - 3
    - 4
    - 6
    - 8
    - 0
    - 1
- action: disk_full
  at_slot: 160
  duration_ms: 1157
  offset_ms: random
  target:
    ids:
    - 3
    - 4
    - 6
    - 7
    - 8
    - 2
    - 1
    - 5
    - 0
- action: kill
  at_slot: 166
  duration_ms: 100
  target:
    ids:
    - 3
    - 4
    - 6
    - 7
    - 8
    - 2
    - 1
    - 5
    - 0
- action: block
  at_slot: 170
  offset_ms: random
  site: 1
  target:
    ids:
    - 2
- action: loss_burst
  at_slot: 15
  direction: in
  duration_ms: 300
  loss_percent: 5
  offset_ms: random
  target:
    zone: random
- action: fsync_error
  at_slot: 17
  duration_ms: 1319
  offset_ms: random
  target:
    ids:
    - 4
    - 8
    - 6
- action: kill
  at_slot: 24
  duration_ms: 100
  target:
    ids:
    - 4
    - 8
    - 6
- action: shutdown
  at_slot: 59
  duration_ms: 1420
  offset_ms: random
  target:
    count: 1
    role: relay
- action: shutdown
  at_slot: 150
  duration_ms: 89
  offset_ms: random
  target:
    zone: random
- action: block
  at_slot: 29
  offset_ms: random
  site: 1
  target:
    ids:
    - 7
- action: shutdown
  at_slot: 30
  duration_ms: 2430
  every_slots: 8
  offset_ms: random
  target:
    count: 3
    role: relay
  until_slot: 108
- action: loss_burst
  at_slot: 41
  direction: out
  duration_ms: 300
  loss_percent: 27
  offset_ms: random
  target:
    count: 3
    role: coordinator
- action: fsync_error
  at_slot: 52
  duration_ms: 2
  offset_ms: random
  target:
    ids:
    - 0
    - 3
    - 2
    - 4
    - 1
- action: kill
  at_slot: 54
  duration_ms: 100
  target:
    ids:
    - 0
    - 3
    - 2
    - 4
    - 1
- action: kill
  at_slot: 63
  disk: keep
  duration_ms: 300
  offset_ms: random
  target:
    random: 3
- action: shutdown
  at_slot: 0
  duration_ms: 300
  every_slots: 20
  offset_ms: random
  target:
    zone: random
  until_slot: 38
- action: fsync_error
  at_slot: 11
  duration_ms: 23
  offset_ms: random
  target:
    ids:
    - 4
    - 0
    - 6
    - 2
    - 1
- action: kill
  at_slot: 13
  duration_ms: 100
  target:
    ids:
    - 4
    - 0
    - 6
    - 2
    - 1
- action: loss_burst
  at_slot: 116
  direction: both
  duration_ms: 300
  loss_percent: 59
  offset_ms: random
  target:
    count: 4
    role: coordinator
- action: maintenance
  at_slot: 119
  duration_ms: 731
  offset_ms: random
  target:
    random: 1
- action: disk_full
  at_slot: 119
  duration_ms: 9839
  offset_ms: random
  target:
    ids:
    - 3
    - 2
    - 5
    - 7
- action: kill
  at_slot: 160
  duration_ms: 100
  target:
    ids:
    - 3
    - 2
    - 5
    - 7
- action: loss_burst
  at_slot: 122
  direction: both
  duration_ms: 4385
  every_slots: 21
  loss_percent: 11
  offset_ms: random
  target:
    random: 1
  until_slot: 128
- action: fsync_error
  at_slot: 132
  duration_ms: 41
  offset_ms: random
  target:
    ids:
    - 7
    - 3
    - 0
- action: kill
  at_slot: 134
  duration_ms: 100
  target:
    ids:
    - 7
    - 3
    - 0
- action: loss_burst
  at_slot: 89
  direction: out
  duration_ms: 696
  loss_percent: 8
  offset_ms: random
  target:
    zone: random
- action: loss_burst
  at_slot: 8
  direction: both
  duration_ms: 305
  every_slots: 22
  loss_percent: 7
  offset_ms: random
  target:
    random: 2
  until_slot: 49
- action: disk_full
  at_slot: 8
  duration_ms: 5
  offset_ms: random
  target:
    ids:
    - 3
- action: kill
  at_slot: 10
  duration_ms: 100
  target:
    ids:
    - 3
- action: disk_full
  at_slot: 147
  duration_ms: 2262
  offset_ms: random
  target:
    ids:
    - 0
    - 4
    - 3
- action: kill
  at_slot: 158
  duration_ms: 100
  target:
    ids:
    - 0
    - 4
    - 3
- action: release_absent
  at_slot: 26
  offset_ms: random
  target:
    random: 1
groups:
  commands:
  - action: order
    at_slot: 31
    force: true
    groups:
    - North/Pocket
    origin: 4
    percent: 10
    slot_count: 240
  - action: order
    at_slot: 39
    force: true
    groups:
    - North/Pocket/Mill
    origin: 3
    percent: 31
    slot_count: 130
  - action: raise
    at_slot: 252
    delay_slots: 1
    groups:
    - A
    - North
    - C
    - B
    origin: 7
    percent: 54
  - action: release
    at_slot: 156
    groups:
    - North
    - South
    - C
    - B
    keep_schedule: true
    origin: 3
  - action: release
    at_slot: 0
    delay_slots: 5
    groups:
    - B
    keep_schedule: true
    origin: 4
  - action: order
    at_slot: 13
    groups:
    - C
    kw: 3024
    origin: 5
    slot_count: 2
  - action: order
    at_slot: 126
    delay_slots: 14
    force: true
    groups:
    - South
    kw: 186685
    origin: 3
    slot_count: 6
  - action: order
    at_slot: 2
    delay_slots: 9
    force: true
    groups:
    - South
    kw: 144772
    origin: 8
    slot_count: 3
  - action: release
    at_slot: 2
    delay_slots: 2
    groups:
    - C
    - South
    keep_schedule: true
    origin: 2
  declare:
  - id: 1
    max_kw: 6000
    name: North
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      ids:
      - 2
      - 4
      - 1
  - id: 26
    name: North/Pocket
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      ids:
      - 7
      - 4
      - 2
      - 5
  - id: 51
    max_kw: 6000
    name: North/Pocket/Mill
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      ids:
      - 3
      - 1
      - 0
      - 8
  - id: 76
    name: South
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      ids:
      - 6
      - 3
      - 4
  - id: 101
    max_kw: 100000
    name: A
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      all: true
  - id: 126
    name: B
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      all: true
  - id: 151
    max_kw: 100000
    name: C
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      all: true
  - id: 176
    max_kw: 6000
    name: uvls
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      all: true
  - id: 201
    max_kw: 100000
    name: Spare
    raise_sites:
      ids:
      - 7
      - 8
    sites:
      all: true
  sheddable_kw:
  - 200000
link:
  budget_per_slot: 128
  delay_ms: 5
  duplicate_percent: 0
  jitter_ms: 2
  loss_percent: 0
  rate_kbit_s: 1000
link_overrides:
- declared: true
  delay_ms: 30
  jitter_ms: 25
  loss_percent: 1
  rate_kbit_s: 2000
  target:
    every: 10
    offset: 0
- delay_ms: 50
  target:
    all: true
max_faults: 4
name: feeder-groups-3590
policy:
  absent_hold_timeout_s: 8
proposals:
  active_slots: 49
  gap_slots: 44
  max_kw: 1000000
  mean_hold_slots: 1
  min_kw: 0
  pattern: stages
  per_slot: 7
  stage_count: 3
seed: 2
simulator:
  clock_offset_ms: 1
  fsync_ms: 0.1
  host_stalls:
    max_ms: 2000
    percent: 5
    until_slot: 236
  recovery_slots: 12
  second_source_lag_slots: 41
slots: 400
zones: 1
