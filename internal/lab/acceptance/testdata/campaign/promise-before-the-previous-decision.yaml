# On long links, acceptors gathered just before the previous decision arrived.
name: campaign-7060
controllers: 9
max_faults: 4
zones: 3
depth: 8
slots: 400
seed: 7060
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 5, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, declared: true, delay_ms: 50}
proposals: {pattern: stages, per_slot: 5, min_kw: 0, max_kw: 1000000, stage_count: 3, mean_hold_slots: 3, hold_until_lowered: true}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
