# The first slot of an epoch was refused, because it dropped the confirmation of a site that the epoch removes.
name: removed-site-confirms-a-rise
controllers: 5
max_faults: 0
zones: 2
depth: 2
slots: 240
seed: 5637
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 96}
policy: {confirmation_count: 5, order_mode: add}
proposals: {pattern: emergency, per_slot: 5, min_kw: 0, max_kw: 1000000, slot_count: 97, active_slots: 20, gap_slots: 15, trend: rising, repeat_slots: 1}
faults:
    - {at_slot: 46, offset_ms: random, action: torn_write, target: {all: true}, duration_ms: 300}
changes:
    - {at_slot: 48, remove: {role: acceptor, count: 1}, links: [{target: {random: 3}, budget_per_slot: 64}], policy: {confirmation_count: 3, min_hold_s: 0.5, restore_step_kw: 286587, restore_interval_s: 2, restore_only_on_release: true, order_mode: add}}
simulator: {clock_offset_ms: 0, fsync_ms: 4}
