# Each prepared ballot took more than a slot, so decisions stayed 3 s late.
name: campaign-1101
controllers: 9
max_faults: 4
zones: 1
depth: 2
slots: 400
seed: 1101
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 2, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 96}
link_overrides:
    - {target: {all: true}, delay_ms: 100}
    - {target: {random: 1}, declared: true, delay_ms: 100, budget_per_slot: 64}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000, slot_count: 5, active_slots: 56, gap_slots: 27}
faults:
    - {at_slot: 86, offset_ms: random, action: kill, target: {role: acceptor, count: 9}, duration_ms: 300, disk: keep}
    - {at_slot: 95, offset_ms: random, action: partition, target: {random: 5}, duration_ms: 4602, direction: in}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
