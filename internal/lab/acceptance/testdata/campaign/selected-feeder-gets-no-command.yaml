# CF2: a closed position between the plan and the action of a slot made a pending feeder skip its turn.
name: campaign-9302351
controllers: 9
max_faults: 3
zones: 8
depth: 2
slots: 880
seed: 9302351
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
feeders: {sites: {ids: [0, 1, 2, 3, 4, 5, 6, 7]}, max_per_site: 16, min_kw: 7352, max_kw: 51469, load_percent: 130, failed_percent: 20, exporting_percent: 25, unmetered_percent: 100, breaker_ms: 90}
proposals: {pattern: stages, per_slot: 6, min_kw: 0, max_kw: 1000000, stage_count: 3, mean_hold_slots: 1, active_slots: 56, gap_slots: 22}
faults:
    - {at_slot: 14, offset_ms: random, action: partition, target: {random: 3}, duration_ms: 1634, direction: both}
    - {at_slot: 204, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 300, every_slots: 5, until_slot: 219, direction: out}
    - {at_slot: 118, offset_ms: random, action: isolate, target: {role: acceptor, count: 3}, duration_ms: 300, direction: in}
    - {at_slot: 121, offset_ms: random, action: bit_flip, target: {ids: [4, 2, 3]}, every_slots: 14, until_slot: 161, count: 2}
    - {at_slot: 121, offset_ms: random, action: partition, target: {role: acceptor, count: 4}, duration_ms: 351, direction: both}
    - {at_slot: 122, offset_ms: random, action: link_change, target: {all: true}, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}}
    - {at_slot: 105, offset_ms: random, action: bit_flip, target: {ids: [3, 2, 4]}, every_slots: 18, until_slot: 133, count: 3}
    - {at_slot: 129, offset_ms: random, action: link_change, target: {all: true}, duration_ms: 300, link: {rate_kbit_s: 64}}
    - {at_slot: 141, offset_ms: random, action: order, target: {ids: [5]}, setpoint_kw: 456914}
    - {at_slot: 145, offset_ms: random, action: release, target: {ids: [3]}}
    - {at_slot: 95, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 300, every_slots: 3, until_slot: 156, direction: out}
    - {at_slot: 139, offset_ms: random, action: partition, target: {ids: [5]}, duration_ms: 414, direction: both}
    - {at_slot: 96, offset_ms: random, action: power_loss, target: {ids: [7, 2, 1, 8]}, duration_ms: 971}
    - {at_slot: 120, offset_ms: random, action: partition, target: {ids: [0, 2, 4, 7, 3]}, duration_ms: 300, direction: both}
changes:
    - {at_slot: 21, add: 1, start_slot: 64, policy: {}}
    - {at_slot: 95, replace_acceptors: {all: true}, action_wait_ms: 300}
    - {at_slot: 95, rival: true, proposal_caps: [{target: {random: 5}, cap_kw: 778129}], links: [{target: {all: true}, budget_per_slot: 32}]}
    - {at_slot: 161, remove: {random: 1}, replace_acceptors: {all: true}, action_wait_ms: 300}
simulator: {clock_offset_ms: 4, fsync_ms: 0.1, recovery_slots: 12}
