# Every quorum needed a link that cannot carry four instances per second.
name: campaign-14001474
controllers: 27
max_faults: 13
zones: 11
depth: 2
slots: 400
seed: 78
link: {rate_kbit_s: 512, delay_ms: 1, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 96, burst_ms: 100}
link_overrides:
    - {target: {all: true}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}
    - {target: {random: 3}, rate_kbit_s: 64}
policy: {confirmation_count: 2}
proposals: {pattern: emergency, per_slot: 7, min_kw: 0, max_kw: 1000000, slot_count: 181, hold_until_lowered: true, active_slots: 143, gap_slots: 68, trend: distinct}
faults:
    - {at_slot: 140, offset_ms: random, action: kill, target: {ids: [14, 8, 22, 10, 26, 23, 20, 17, 24, 4, 12, 7]}}
    - {at_slot: 150, offset_ms: random, action: partition, target: {role: relay, count: 18}, duration_ms: 8545, every_slots: 8, until_slot: 167, direction: out}
    - {at_slot: 155, offset_ms: random, action: reorder, target: {role: relay, count: 1}, duration_ms: 118, reorder_percent: 2, reorder_ms: 1662}
    - {at_slot: 211, offset_ms: random, action: torn_write, target: {role: acceptor, count: 10}, duration_ms: 300}
    - {at_slot: 68, offset_ms: random, action: link_change, target: {random: 3}, duration_ms: 300, link: {overhead_bytes: 56}}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
