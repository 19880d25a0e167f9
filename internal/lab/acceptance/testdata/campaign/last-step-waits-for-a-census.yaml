# The last step of a restoration waited for a census in an armed cluster.
name: campaign-58000516
controllers: 8
max_faults: 1
zones: 1
depth: 2
slots: 400
seed: 58000516
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 96}
link_overrides:
    - {target: {all: true}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}
policy: {confirmation_count: 2, min_hold_s: 0.5, restore_step_kw: 254571, restore_interval_s: 2, restore_only_on_release: true}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, slot_count: 8, active_slots: 4, gap_slots: 8}
faults:
    - {at_slot: 134, offset_ms: random, action: order, target: {ids: [6]}, setpoint_kw: 0, slot_count: 3}
simulator: {clock_offset_ms: 4, fsync_ms: 4, recovery_slots: 12}
