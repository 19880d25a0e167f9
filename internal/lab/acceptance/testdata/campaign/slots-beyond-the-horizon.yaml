# Round 1 was wasted on reports without a promise, so no roster recorded the slow links.
name: campaign-1299
controllers: 12
max_faults: 2
zones: 4
depth: 7
slots: 400
seed: 1299
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 512}
link_overrides:
    - {target: {random: 2}, delay_ms: 50}
    - {target: {random: 2}, declared: true, overhead_bytes: 120}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 3}
faults:
    - {at_slot: 14, offset_ms: random, action: kill, target: {random: 5}, duration_ms: 81, disk: keep}
    - {at_slot: 28, offset_ms: random, action: power_loss, target: {all: true}, duration_ms: 2473, every_slots: 20, until_slot: 66}
    - {at_slot: 185, offset_ms: random, action: power_loss, target: {zone: random}, duration_ms: 3989}
    - {at_slot: 190, offset_ms: random, action: power_loss, target: {random: 1}, duration_ms: 15, every_slots: 2, until_slot: 199}
    - {at_slot: 191, offset_ms: random, action: wrong_key, target: {role: acceptor, count: 3}, duration_ms: 5410, every_slots: 14, until_slot: 236}
    - {at_slot: 193, offset_ms: random, action: torn_write, target: {role: relay, count: 2}, duration_ms: 708, every_slots: 23, until_slot: 206}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
