# The checker ended a wait for a release with the decision of a rise, although the policy changed before the mark of that rise.
name: campaign-84003719
controllers: 7
max_faults: 2
zones: 5
depth: 2
slots: 290
seed: 84003719
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {every: 6, offset: 5}, loss_percent: 2, burst_ms: 5}
    - {target: {every: 4, offset: 2}, declared: true, delay_ms: 100, budget_per_slot: 32}
    - {target: {random: 1}, delay_ms: 25}
trunk_kbit_s: 1000
proposals: {pattern: emergency, per_slot: 6, min_kw: 0, max_kw: 1000000, slot_count: 4, hold_until_lowered: true, active_slots: 23, gap_slots: 96, trend: rising}
faults:
    - {at_slot: 8, offset_ms: random, action: kill, target: {ids: [3, 1]}, duration_ms: 2, disk: old}
    - {at_slot: 53, offset_ms: random, action: power_loss, target: {ids: [5, 0, 6, 2, 4, 1, 3]}, duration_ms: 54}
    - {at_slot: 71, offset_ms: random, action: pause, target: {ids: [4]}, duration_ms: 300}
    - {at_slot: 161, offset_ms: random, action: power_loss, target: {ids: [3, 1, 6]}, duration_ms: 300}
changes:
    - {at_slot: 52, policy: {confirmation_count: 2, restore_only_on_release: true}}
    - {at_slot: 100, remove: {random: 1}, depth: 4}
    - {at_slot: 153, policy: {}}
    - {at_slot: 151, rival: true, policy: {restore_only_on_release: true}}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
