# A new acceptor held a state of its term only in its history. It neither read the handover nor promised, and the two others had restarted.
name: campaign-84007508
controllers: 7
max_faults: 1
zones: 2
depth: 8
slots: 760
seed: 84007508
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 128, burst_ms: 100}
link_overrides:
    - {target: {every: 6, offset: 2}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}
    - {target: {every: 3, offset: 1}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}
proposals: {pattern: stages, per_slot: 6, min_kw: 0, max_kw: 1000000, stage_count: 3, mean_hold_slots: 1, slot_count: 1, active_slots: 24, gap_slots: 7}
faults:
    - {at_slot: 6, action: coordinator_chain, duration_ms: 300, count: 1}
    - {at_slot: 43, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 3142}
    - {at_slot: 69, offset_ms: random, action: clock_step, target: {ids: [3]}, duration_ms: 300, step_ms: 64}
    - {at_slot: 102, action: isolate, target: {ids: [6]}, duration_ms: 1220}
    - {at_slot: 92, offset_ms: random, action: kill, target: {role: relay, count: 2}, duration_ms: 1205, every_slots: 7, until_slot: 119, disk: keep}
    - {at_slot: 44, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 3039, disk: old}
changes:
    - {at_slot: 41, remove: {zone: random}}
    - {at_slot: 120, replace_acceptors: {all: true}, policy: {}}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
