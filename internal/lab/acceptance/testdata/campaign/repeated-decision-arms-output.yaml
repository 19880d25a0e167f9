# N151: a repeated decision with a higher skipped count armed the output, but no event reported that.
name: campaign-61000144
controllers: 4
max_faults: 1
max_excluded: 1
zones: 1
depth: 7
slots: 400
seed: 61000144
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
policy: {confirmation_count: 1, min_hold_s: 5, restore_step_kw: 62772, restore_interval_s: 0.25}
proposals: {pattern: emergency, per_slot: 4, min_kw: 0, max_kw: 1000000, slot_count: 7, hold_until_lowered: true, active_slots: 88, gap_slots: 34, trend: equal, stagger_slots: 5, repeat_slots: 1}
faults:
    - {at_slot: 97, offset_ms: random, action: partition, target: {role: coordinator, count: 1}, duration_ms: 52, direction: both}
    - {at_slot: 124, offset_ms: random, action: kill, target: {role: coordinator, count: 3}, duration_ms: 8, disk: keep}
    - {at_slot: 127, offset_ms: random, action: reorder, target: {random: 3}, duration_ms: 37, reorder_percent: 2, reorder_ms: 457}
    - {at_slot: 132, offset_ms: random, action: reorder, target: {all: true}, duration_ms: 9823, reorder_percent: 97, reorder_ms: 1034}
    - {at_slot: 34, action: coordinator_chain, duration_ms: 300, count: 2}
    - {at_slot: 183, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 390}
    - {at_slot: 34, offset_ms: random, action: pause, target: {role: coordinator, count: 1}, duration_ms: 4622, every_slots: 24, until_slot: 107}
    - {at_slot: 43, offset_ms: random, action: slow_disk, target: {role: coordinator, count: 1}, duration_ms: 4639, every_slots: 11, until_slot: 93, fsync_ms: 68}
    - {at_slot: 156, offset_ms: random, action: isolate, target: {zone: random}, duration_ms: 3, every_slots: 18, until_slot: 208, direction: in}
    - {at_slot: 21, offset_ms: random, action: power_loss, target: {role: coordinator, count: 2}, duration_ms: 1364}
    - {at_slot: 236, offset_ms: random, action: shutdown, target: {role: acceptor, count: 1}, duration_ms: 300}
    - {at_slot: 223, offset_ms: random, action: isolate, target: {zone: random}, duration_ms: 2083, every_slots: 10, until_slot: 236, direction: both}
    - {at_slot: 61, offset_ms: random, action: maintenance, target: {role: acceptor, count: 4}, duration_ms: 300}
    - {at_slot: 67, offset_ms: random, action: disk_full, target: {ids: [1]}, duration_ms: 2}
    - {at_slot: 69, action: kill, target: {ids: [1]}, duration_ms: 100}
    - {at_slot: 155, offset_ms: random, action: maintenance, target: {random: 1}, duration_ms: 300}
    - {at_slot: 158, offset_ms: random, action: disk_full, target: {ids: [1, 3, 2]}, duration_ms: 483}
    - {at_slot: 161, action: kill, target: {ids: [1, 3, 2]}, duration_ms: 100}
    - {at_slot: 166, offset_ms: random, action: kill, target: {role: acceptor, count: 1}, duration_ms: 300, disk: keep}
    - {at_slot: 177, offset_ms: random, action: disk_full, target: {ids: [3, 2, 1, 0]}, duration_ms: 1933}
    - {at_slot: 186, action: kill, target: {ids: [3, 2, 1, 0]}, duration_ms: 100}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
