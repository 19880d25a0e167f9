# N975: a hold that its site had offered after a missed release lost its deferred rise at the end of the outage.
name: campaign-1201215
controllers: 16
max_faults: 3
zones: 4
depth: 2
slots: 400
seed: 1201215
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 5, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 96}
link_overrides:
    - {target: {random: 1}, rate_kbit_s: 128}
proposals: {pattern: emergency, per_slot: 1, min_kw: 0, max_kw: 1000000, slot_count: 3, hold_until_lowered: true, active_slots: 87, gap_slots: 98, trend: equal, stagger_slots: 45, repeat_slots: 4}
faults:
    - {at_slot: 132, offset_ms: random, action: partition, target: {role: acceptor, count: 13}, duration_ms: 2835, direction: out}
    - {at_slot: 131, offset_ms: random, action: release, target: {random: 1}}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
