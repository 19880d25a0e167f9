# All sites lose power after two have marked the fourth slot of a minimum hold. That outage restarts the timer.
name: outage-in-a-timers-fourth-slot
controllers: 4
max_faults: 1
zones: 2
depth: 2
slots: 520
seed: 93312
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 96}
policy: {confirmation_count: 4, min_hold_s: 5}
proposals: {pattern: emergency, per_slot: 4, min_kw: 0, max_kw: 1000000, slot_count: 345600, hold_until_lowered: true, active_slots: 112, gap_slots: 5, trend: rising, stagger_slots: 36, repeat_slots: 1}
faults:
    - {at_slot: 235, offset_ms: random, action: shutdown, target: {role: coordinator, count: 2}, duration_ms: 22, every_slots: 16, until_slot: 236}
    - {at_slot: 236, offset_ms: random, action: release, target: {random: 1}}
    - {at_slot: 236, offset_ms: random, action: kill, target: {ids: [3]}, duration_ms: 300, disk: old}
    - {at_slot: 236, offset_ms: random, action: partition, target: {zone: random}, duration_ms: 2845, every_slots: 3, until_slot: 236, direction: both}
    - {at_slot: 236, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 421}
    - {at_slot: 236, offset_ms: random, action: power_loss, target: {random: 4}, duration_ms: 1834, every_slots: 3, until_slot: 236}
    - {at_slot: 117, offset_ms: random, action: power_loss, target: {ids: [1]}, duration_ms: 4}
    - {at_slot: 104, offset_ms: random, action: partition, target: {ids: [1, 2]}, duration_ms: 300, direction: out}
simulator: {clock_offset_ms: 4, fsync_ms: 0.1, recovery_slots: 12}
