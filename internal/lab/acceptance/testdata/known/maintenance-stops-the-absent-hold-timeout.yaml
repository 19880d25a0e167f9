# N1221: too much load is shed
# The output is correct. The checker requires the release by absent_hold_timeout_s although a site in maintenance has a hold.
name: maintenance-stops-the-absent-hold-timeout
controllers: 3
max_faults: 1
zones: 1
depth: 2
slots: 190
seed: 1
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 128}
policy: {confirmation_count: 3, absent_hold_timeout_s: 1}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 56, hold_until_lowered: true, active_slots: 13, gap_slots: 90, trend: falling}
faults:
    - {at_slot: 110, action: maintenance, target: {ids: [0]}, duration_ms: 20000}
    - {at_slot: 100, action: kill, target: {all: true}, duration_ms: 2000}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
