# Acceptors that held different rosters ran different round windows, and never decided again.
name: campaign-1221
controllers: 3
max_faults: 1
zones: 3
depth: 2
slots: 400
seed: 1221
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000, hold_until_lowered: true, active_slots: 13, gap_slots: 39}
faults:
    - {at_slot: 7, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 955}
    - {at_slot: 132, offset_ms: random, action: pause, target: {random: 3}, duration_ms: 667, every_slots: 2, until_slot: 187}
    - {at_slot: 144, offset_ms: random, action: pause, target: {all: true}, duration_ms: 732}
    - {at_slot: 105, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 204, every_slots: 1, until_slot: 155}
    - {at_slot: 26, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 4682}
    - {at_slot: 100, offset_ms: random, action: pause, target: {role: relay, count: 2}, duration_ms: 300}
    - {at_slot: 128, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 1251}
    - {at_slot: 73, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 300}
    - {at_slot: 82, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 300}
    - {at_slot: 140, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 5011}
simulator: {clock_offset_ms: 4, fsync_ms: 0.1, recovery_slots: 12}
