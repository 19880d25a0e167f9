# CF4: each seal began four action delays later than necessary, so the queued changes were not in force in time.
name: campaign-9300219
controllers: 27
max_faults: 6
zones: 13
depth: 2
slots: 880
seed: 9300219
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 0, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 96}
link_overrides:
    - {target: {zone: random}, loss_percent: 2, burst_ms: 0}
    - {target: {zone: random}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
    - {target: {random: 3}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}
proposals: {pattern: zipf, per_slot: 27, min_kw: 0, max_kw: 1000000, slot_count: 122}
faults:
    - {at_slot: 96, offset_ms: random, action: wrong_config, target: {zone: random}, duration_ms: 300}
    - {at_slot: 112, offset_ms: random, action: power_loss, target: {ids: [9, 5, 6, 17, 25, 15, 13, 1, 0, 21, 23, 7]}, duration_ms: 303, every_slots: 6, until_slot: 173}
    - {at_slot: 150, offset_ms: random, action: kill, target: {all: true}, duration_ms: 1796, disk: keep}
    - {at_slot: 141, offset_ms: random, action: kill, target: {ids: [5, 24, 13, 12, 14, 21]}, duration_ms: 300, disk: old}
    - {at_slot: 153, action: kill, target: {ids: [13]}}
    - {at_slot: 157, action: link_change, target: {all: true}, link: {zone_delay_ms: 80}}
    - {at_slot: 1, offset_ms: random, action: isolate, target: {random: 2}, duration_ms: 288, every_slots: 1, until_slot: 236, direction: out}
    - {at_slot: 5, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 3093, every_slots: 15, until_slot: 236, direction: in}
changes:
    - {at_slot: 108, policy: {order_mode: add}}
    - {at_slot: 109, rival: true, replace_acceptors: {role: acceptor, count: 1}}
    - {at_slot: 142, remove: {role: acceptor, count: 13}, replace_acceptors: {role: acceptor, count: 9}}
    - {at_slot: 140, rival: true, replace_acceptors: {all: true}}
simulator: {clock_offset_ms: 0, fsync_ms: 0.1, recovery_slots: 12}
