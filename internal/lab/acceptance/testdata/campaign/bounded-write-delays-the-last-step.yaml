# The last step after an order waited for a dead site whose unstored write had a bound.
name: campaign-73000994
controllers: 9
max_faults: 1
zones: 9
depth: 2
slots: 260
seed: 73000994
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 0, loss_percent: 1, duplicate_percent: 2, budget_per_slot: 96}
policy: {confirmation_count: 4, min_hold_s: 5, restore_step_kw: 263450, restore_interval_s: 0.25, restore_only_on_release: true}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, slot_count: 44}
faults:
    - {at_slot: 107, offset_ms: random, action: kill, target: {ids: [4]}}
    - {at_slot: 85, offset_ms: random, action: power_loss, target: {zone: random}, duration_ms: 300, every_slots: 20, until_slot: 125}
    - {at_slot: 94, offset_ms: random, action: isolate, target: {all: true}, duration_ms: 300, every_slots: 12, until_slot: 133, direction: in}
    - {at_slot: 234, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 0}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
