# N105: a rise from the middle of an outage was shed after restarts.
name: unapplied-rise-just-before-restarts
controllers: 9
max_faults: 1
zones: 5
depth: 3
slots: 400
seed: 58000356
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
policy: {min_hold_s: 0.5}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 6, offset_ms: random, action: kill, target: {ids: [0]}}
    - {at_slot: 116, offset_ms: random, action: torn_write, target: {random: 1}, duration_ms: 2578, every_slots: 5, until_slot: 155}
    - {at_slot: 130, offset_ms: random, action: shutdown, target: {all: true}, duration_ms: 305, every_slots: 5, until_slot: 133}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
