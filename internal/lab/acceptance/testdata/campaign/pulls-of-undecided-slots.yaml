# Controllers pulled each decision of a backlog before it existed, and the pulls kept the slots from catching up.
name: pulls-of-undecided-slots
controllers: 17
max_faults: 8
zones: 1
depth: 2
slots: 400
seed: 1897
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 512, burst_ms: 5}
link_overrides:
    - {target: {zone: random}, declared: true, budget_per_slot: 32, overhead_bytes: 18}
    - {target: {random: 2}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}
    - {target: {every: 7, offset: 0}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}
policy: {confirmation_count: 7, min_hold_s: 0.5, restore_step_kw: 234982, restore_interval_s: 0.25, restore_only_on_release: true}
proposals: {pattern: emergency, per_slot: 10, min_kw: 0, max_kw: 1000000, slot_count: 8, hold_until_lowered: true, active_slots: 2, gap_slots: 91, trend: rising, repeat_slots: 1}
faults:
    - {at_slot: 8, offset_ms: random, action: isolate, target: {role: relay, count: 1}, duration_ms: 300, direction: out}
    - {at_slot: 9, offset_ms: random, action: bit_flip, target: {ids: [11, 7, 9, 12, 13, 15]}, every_slots: 5, until_slot: 27, count: 2}
    - {at_slot: 14, offset_ms: random, action: disk_full, target: {ids: [1, 9, 3, 10, 0, 11, 14, 6, 5, 4, 8, 16, 15, 2]}, duration_ms: 6246}
    - {at_slot: 40, action: kill, target: {ids: [1, 9, 3, 10, 0, 11, 14, 6, 5, 4, 8, 16, 15, 2]}, duration_ms: 100}
    - {at_slot: 25, offset_ms: random, action: wrong_config, target: {zone: random}, duration_ms: 792}
    - {at_slot: 31, offset_ms: random, action: kill, target: {ids: [9, 15, 11]}, duration_ms: 702, disk: old}
    - {at_slot: 92, offset_ms: random, action: fsync_error, target: {ids: [14, 15, 4, 10]}, duration_ms: 457}
    - {at_slot: 95, action: kill, target: {ids: [14, 15, 4, 10]}, duration_ms: 100}
    - {at_slot: 98, offset_ms: random, action: block, target: {ids: [5]}, site: 12}
    - {at_slot: 232, offset_ms: random, action: clock_step, target: {ids: [15, 12, 16, 5, 8, 11]}, duration_ms: 1458, step_ms: -511566}
    - {at_slot: 186, offset_ms: random, action: clock_drift, target: {ids: [15]}, duration_ms: 1189, drift_ppm: 630}
    - {at_slot: 91, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 6447}
    - {at_slot: 102, offset_ms: random, action: bit_flip, target: {ids: [3, 9, 12, 15, 8, 7, 13]}, count: 5}
    - {at_slot: 185, offset_ms: random, action: release, target: {random: 1}, every_slots: 11, until_slot: 186}
    - {at_slot: 188, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 587, direction: both}
    - {at_slot: 75, offset_ms: random, action: clock_drift, target: {role: relay, count: 13}, duration_ms: 300, drift_ppm: -11}
    - {at_slot: 184, offset_ms: random, action: release, target: {ids: [0]}, every_slots: 19, until_slot: 224}
    - {at_slot: 94, offset_ms: random, action: pause, target: {all: true}, duration_ms: 300, every_slots: 8, until_slot: 123}
    - {at_slot: 91, offset_ms: random, action: kill, target: {all: true}, duration_ms: 300, disk: keep}
    - {at_slot: 184, offset_ms: random, action: link_change, target: {role: coordinator, count: 6}, duration_ms: 2, link: {rate_kbit_s: 256}}
    - {at_slot: 194, offset_ms: random, action: unblock, target: {ids: [5]}, site: 12}
    - {at_slot: 156, offset_ms: random, action: kill, target: {ids: [15, 11, 7, 3, 12, 13, 9, 8]}, duration_ms: 1230, disk: old}
    - {at_slot: 29, offset_ms: random, action: kill, target: {random: 16}, duration_ms: 346, disk: keep}
simulator: {clock_offset_ms: 0, fsync_ms: 4, recovery_slots: 12}
