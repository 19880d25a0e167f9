# Witnesses that had missed their own unlisting, and a closing, reported the old off load after the site was cut off.
name: feeders-401054
controllers: 5
max_faults: 2
zones: 4
depth: 2
slots: 520
seed: 401054
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
feeders: {max_per_site: 1, min_kw: 100000, max_kw: 700000, rotation_period_ms: 20000, failed_percent: 20, exporting_percent: 25, light_priority: 1}
proposals: {pattern: stages, per_slot: 5, min_kw: 0, max_kw: 1000000, stage_count: 2, mean_hold_slots: 1, slot_count: 32, active_slots: 7, gap_slots: 5}
faults:
    - {at_slot: 208, offset_ms: random, action: isolate, target: {role: acceptor, count: 2}, duration_ms: 6950, every_slots: 12, until_slot: 236, direction: in}
    - {at_slot: 211, action: inhibit, target: {random: 3}, duration_ms: 2000, point: 0, close_breakers: true}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12, second_source_lag_slots: 2}
