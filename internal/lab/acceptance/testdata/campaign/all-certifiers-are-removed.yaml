# All certifiers were about to be removed, so none of them ended the preparation of the change.
name: campaign-1351
controllers: 7
max_faults: 0
zones: 5
depth: 2
slots: 880
seed: 1351
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {random: 1}, declared: true, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1, budget_per_slot: 32}
    - {target: {all: true}, declared: true, delay_ms: 25}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 3, mean_hold_slots: 1}
faults:
    - {at_slot: 848, action: kill, target: {ids: [0, 1, 2, 3]}}
changes:
    - {at_slot: 103, add: 2, start_slot: 131, remove: {ids: [0]}}
    - {at_slot: 145, remove: {ids: [1, 2, 3]}, proposal_caps: [{target: {all: true}, cap_kw: 963657}]}
    - {at_slot: 143, rival: true, replace_acceptors: {all: true}}
    - {at_slot: 145, max_faults: 0}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
