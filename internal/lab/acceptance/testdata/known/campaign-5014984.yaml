# T1: had not decided
name: campaign-5014984
controllers: 7
max_faults: 3
zones: 2
depth: 2
slots: 760
seed: 5014984
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {every: 8, offset: 2}, rate_kbit_s: 64}
    - {target: {all: true}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000, slot_count: 2, active_slots: 43, gap_slots: 22}
faults:
    - {at_slot: 4, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 2092, direction: in}
    - {at_slot: 186, offset_ms: random, action: wrong_config, target: {role: coordinator, count: 1}, duration_ms: 300}
    - {at_slot: 195, offset_ms: random, action: slow_disk, target: {role: acceptor, count: 4}, duration_ms: 484, every_slots: 23, until_slot: 236, fsync_ms: 1586}
    - {at_slot: 60, offset_ms: random, action: kill, target: {ids: [2, 4, 6]}, duration_ms: 300, disk: empty}
    - {at_slot: 62, offset_ms: random, action: kill, target: {ids: [6, 4, 2]}, duration_ms: 300, disk: old}
    - {at_slot: 64, offset_ms: random, action: isolate, target: {role: relay, count: 1}, duration_ms: 488, direction: both}
    - {at_slot: 71, offset_ms: random, action: partition, target: {all: true}, duration_ms: 2454, every_slots: 23, until_slot: 106, direction: both}
    - {at_slot: 74, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 1380, every_slots: 1, until_slot: 99}
    - {at_slot: 114, offset_ms: random, action: fsync_error, target: {ids: [5, 2, 4, 3]}, duration_ms: 881}
    - {at_slot: 119, action: kill, target: {ids: [5, 2, 4, 3]}, duration_ms: 100}
    - {at_slot: 111, offset_ms: random, action: kill, target: {all: true}, duration_ms: 114, disk: keep}
    - {at_slot: 179, action: coordinator_chain, duration_ms: 394, count: 3}
    - {at_slot: 50, offset_ms: random, action: pause, target: {role: acceptor, count: 1}, duration_ms: 3947, every_slots: 4, until_slot: 117}
    - {at_slot: 165, offset_ms: random, action: wrong_config, target: {role: relay, count: 5}, duration_ms: 300, every_slots: 6, until_slot: 236}
    - {at_slot: 102, offset_ms: random, action: kill, target: {ids: [2, 4, 6]}, duration_ms: 300, every_slots: 16, until_slot: 105, disk: empty}
    - {at_slot: 155, offset_ms: random, action: pause, target: {ids: [4, 2]}, duration_ms: 300}
    - {at_slot: 157, offset_ms: random, action: disk_full, target: {ids: [6, 4, 5, 0]}, duration_ms: 300}
    - {at_slot: 160, action: kill, target: {ids: [6, 4, 5, 0]}, duration_ms: 100}
    - {at_slot: 197, offset_ms: random, action: slow_disk, target: {random: 1}, duration_ms: 300, every_slots: 18, until_slot: 221, fsync_ms: 181}
    - {at_slot: 204, offset_ms: random, action: maintenance, target: {role: coordinator, count: 1}, duration_ms: 1757}
    - {at_slot: 172, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 48, disk: keep}
    - {at_slot: 214, offset_ms: random, action: kill, target: {ids: [6]}, duration_ms: 300, disk: empty}
    - {at_slot: 227, offset_ms: random, action: power_loss, target: {ids: [5, 1, 6]}, duration_ms: 3151}
changes:
    - {at_slot: 100, max_faults: 3}
    - {at_slot: 154, replace_acceptors: {all: true}, depth: 5, links: [{target: {random: 5}, rate_kbit_s: 64}]}
    - {at_slot: 169, replace_acceptors: {all: true}}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
