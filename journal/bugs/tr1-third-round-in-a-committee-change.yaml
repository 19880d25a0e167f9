# promise 3: controller 0 decided in round 3, expected 1 to 2 with f=0 and no datagram lost or late
name: campaign-1512
controllers: 4
max_faults: 1
zones: 3
depth: 5
slots: 880
seed: 1515
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 5}
faults:
    - {at_slot: 3, offset_ms: random, action: bit_flip, target: {ids: [1]}, every_slots: 19, until_slot: 31, count: 5}
    - {at_slot: 113, offset_ms: random, action: wrong_config, target: {role: relay, count: 2}, duration_ms: 788, every_slots: 1, until_slot: 163}
    - {at_slot: 136, offset_ms: random, action: partition, target: {random: 4}, duration_ms: 6, every_slots: 8, until_slot: 159, direction: both}
    - {at_slot: 99, offset_ms: random, action: wrong_config, target: {role: acceptor, count: 1}, duration_ms: 300}
    - {at_slot: 106, offset_ms: random, action: maintenance, target: {all: true}, duration_ms: 979}
    - {at_slot: 192, offset_ms: random, action: fsync_error, target: {ids: [2, 3]}, duration_ms: 300}
    - {at_slot: 195, action: kill, target: {ids: [2, 3]}, duration_ms: 100}
    - {at_slot: 92, offset_ms: random, action: bit_flip, target: {ids: [1]}, every_slots: 2, until_slot: 113, count: 3}
    - {at_slot: 105, offset_ms: random, action: loss_burst, target: {random: 2}, duration_ms: 540, direction: in, loss_percent: 11}
    - {at_slot: 127, offset_ms: random, action: link_change, target: {ids: [0, 2]}, duration_ms: 38000, link: {overhead_bytes: 120}}
    - {at_slot: 138, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 300, disk: empty}
    - {at_slot: 233, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 300, every_slots: 12, until_slot: 236, disk: keep}
    - {at_slot: 64, offset_ms: random, action: fsync_error, target: {ids: [2, 1]}, duration_ms: 4462}
    - {at_slot: 83, action: kill, target: {ids: [2, 1]}, duration_ms: 100}
    - {at_slot: 140, offset_ms: random, action: link_change, target: {all: true}, duration_ms: 34750, link: {rate_kbit_s: 64}}
    - {at_slot: 155, offset_ms: random, action: pause, target: {ids: [0]}, duration_ms: 3439}
    - {at_slot: 113, offset_ms: random, action: partition, target: {ids: [0]}, duration_ms: 300, every_slots: 11, until_slot: 188, direction: both}
    - {at_slot: 113, offset_ms: random, action: wrong_config, target: {role: coordinator, count: 1}, duration_ms: 682}
    - {at_slot: 174, offset_ms: random, action: power_loss, target: {ids: [3, 2, 1]}, duration_ms: 8}
    - {at_slot: 0, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 391, every_slots: 13, until_slot: 236, direction: both}
    - {at_slot: 5, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 249, every_slots: 24, until_slot: 236, direction: both}
changes:
    - {at_slot: 113, max_faults: 1}
    - {at_slot: 163, add: 1, start_slot: 226, replace_acceptors: {role: acceptor, count: 1}, max_faults: 1}
simulator: {clock_offset_ms: 4, fsync_ms: 0.1, recovery_slots: 12}
