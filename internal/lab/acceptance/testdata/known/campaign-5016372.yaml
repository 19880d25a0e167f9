# T1: had not decided
name: campaign-5016372
controllers: 7
max_faults: 3
zones: 3
depth: 2
slots: 400
seed: 5016372
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 512}
policy: {confirmation_count: 7}
proposals: {pattern: emergency, per_slot: 6, min_kw: 0, max_kw: 1000000, slot_count: 175, active_slots: 73, gap_slots: 39, trend: distinct, stagger_slots: 6, repeat_slots: 2}
faults:
    - {at_slot: 100, offset_ms: random, action: pause, target: {random: 4}, duration_ms: 304}
    - {at_slot: 107, offset_ms: random, action: power_loss, target: {random: 1}, duration_ms: 3, every_slots: 6, until_slot: 114}
    - {at_slot: 79, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 1432, direction: both}
    - {at_slot: 38, offset_ms: random, action: link_change, target: {role: relay, count: 1}, duration_ms: 1291, every_slots: 3, until_slot: 50, link: {rate_kbit_s: 64}}
    - {at_slot: 184, offset_ms: random, action: power_loss, target: {random: 3}, duration_ms: 2217}
    - {at_slot: 151, offset_ms: random, action: maintenance, target: {role: coordinator, count: 2}, duration_ms: 300}
    - {at_slot: 152, offset_ms: random, action: isolate, target: {random: 2}, duration_ms: 562, direction: out}
    - {at_slot: 152, offset_ms: random, action: slow_disk, target: {random: 1}, duration_ms: 270, every_slots: 8, until_slot: 212, fsync_ms: 611}
    - {at_slot: 101, action: coordinator_chain, duration_ms: 300, count: 3}
    - {at_slot: 103, offset_ms: random, action: link_change, target: {role: coordinator, count: 1}, duration_ms: 2241, every_slots: 5, until_slot: 151, link: {rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}}
    - {at_slot: 63, offset_ms: random, action: kill, target: {ids: [2, 6, 0]}, duration_ms: 485, every_slots: 8, until_slot: 87, disk: empty}
    - {at_slot: 122, offset_ms: random, action: isolate, target: {all: true}, duration_ms: 300, direction: in}
    - {at_slot: 151, offset_ms: random, action: isolate, target: {random: 2}, duration_ms: 300, direction: in}
    - {at_slot: 155, offset_ms: random, action: kill, target: {ids: [0, 2, 6]}, duration_ms: 5397, disk: empty}
    - {at_slot: 148, offset_ms: random, action: link_change, target: {role: acceptor, count: 1}, duration_ms: 300, every_slots: 12, until_slot: 172, link: {rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}}
    - {at_slot: 41, offset_ms: random, action: kill, target: {role: acceptor, count: 1}, duration_ms: 300, disk: keep}
    - {at_slot: 162, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 4580}
    - {at_slot: 39, offset_ms: random, action: disk_full, target: {ids: [1, 0, 5, 4, 3]}, duration_ms: 4}
    - {at_slot: 41, action: kill, target: {ids: [1, 0, 5, 4, 3]}, duration_ms: 100}
    - {at_slot: 201, offset_ms: random, action: loss_burst, target: {role: acceptor, count: 1}, duration_ms: 300, direction: in, loss_percent: 20}
    - {at_slot: 154, action: coordinator_chain, duration_ms: 3, count: 3}
    - {at_slot: 189, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 5622, direction: in}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
