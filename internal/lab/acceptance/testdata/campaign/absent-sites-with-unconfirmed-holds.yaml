# N104: the expired, unconfirmed holds of absent sites kept load shed.
name: absent-sites-with-unconfirmed-holds
controllers: 7
max_faults: 3
zones: 3
depth: 2
slots: 400
seed: 44000980
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 2, active_slots: 7, gap_slots: 26}
faults:
    - {at_slot: 190, offset_ms: random, action: shutdown, target: {role: acceptor, count: 2}, duration_ms: 9574}
    - {at_slot: 161, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 5099, every_slots: 19, until_slot: 236, direction: out}
    - {at_slot: 22, offset_ms: random, action: link_change, target: {random: 1}, duration_ms: 484, link: {delay_ms: 15}}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
