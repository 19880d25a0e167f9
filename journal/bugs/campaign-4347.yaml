# 
name: campaign-4347
controllers: 48
max_faults: 16
zones: 4
depth: 2
slots: 880
seed: 4347
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
link_overrides:
    - {target: {random: 5}, declared: true, loss_percent: 2, budget_per_slot: 64, burst_ms: 5}
    - {target: {every: 7, offset: 5}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}
    - {target: {every: 10, offset: 6}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}
trunk_kbit_s: 1000
policy: {confirmation_count: 3}
feeders: {max_per_site: 1, min_kw: 3645, max_kw: 25520, rotation_period_ms: 20000, load_percent: 30, failed_percent: 2, exporting_percent: 25, unmetered_percent: 100, breaker_ms: 2000}
proposals: {pattern: emergency, per_slot: 48, min_kw: 0, max_kw: 1000000, slot_count: 7, hold_until_lowered: true, active_slots: 128, gap_slots: 7, trend: falling, stagger_slots: 35, repeat_slots: 36}
faults:
    - {at_slot: 7, offset_ms: random, action: shutdown, target: {random: 1}, duration_ms: 323}
    - {at_slot: 179, offset_ms: random, action: partition, target: {all: true}, duration_ms: 131, direction: in}
    - {at_slot: 7, offset_ms: random, action: clock_drift, target: {role: acceptor, count: 1}, duration_ms: 300, every_slots: 15, until_slot: 45, drift_ppm: 3}
    - {at_slot: 27, offset_ms: random, action: power_loss, target: {random: 1}, duration_ms: 95}
    - {at_slot: 37, offset_ms: random, action: reorder, target: {role: acceptor, count: 44}, duration_ms: 300, reorder_percent: 16, reorder_ms: 2394}
    - {at_slot: 199, offset_ms: random, action: clock_drift, target: {ids: [31, 35]}, duration_ms: 5110, drift_ppm: -154}
    - {at_slot: 202, offset_ms: random, action: power_loss, target: {random: 1}, duration_ms: 300}
    - {at_slot: 34, offset_ms: random, action: pause, target: {ids: [8, 21, 34, 33, 24, 10, 4, 3, 45, 31, 17, 44, 43, 27, 38, 47, 46, 39, 11, 37, 12, 18, 30, 32]}, duration_ms: 9}
    - {at_slot: 102, offset_ms: random, action: pause, target: {ids: [26, 4, 30, 8, 41, 40, 36, 28, 46, 19, 6, 21, 0, 38]}, duration_ms: 409}
    - {at_slot: 114, offset_ms: random, action: kill, target: {ids: [3, 26, 46, 41, 47]}, duration_ms: 2691, every_slots: 22, until_slot: 166, disk: old}
    - {at_slot: 162, offset_ms: random, action: shutdown, target: {all: true}, duration_ms: 300}
    - {at_slot: 125, offset_ms: random, action: partition, target: {ids: [43, 35, 23, 36, 24, 37, 29, 3, 14, 31, 10, 42, 5, 7, 1]}, duration_ms: 300, every_slots: 2, until_slot: 191, direction: in}
    - {at_slot: 60, action: inhibit, target: {random: 17}, duration_ms: 500}
    - {at_slot: 38, action: inhibit, target: {random: 12}, duration_ms: 34750, point: 0, close_breakers: true}
    - {at_slot: 200, action: inhibit, target: {random: 23}, duration_ms: 750}
    - {at_slot: 29, action: inhibit, target: {random: 6}, duration_ms: 42000, point: 1}
changes:
    - {at_slot: 34, max_faults: 21}
    - {at_slot: 34, rival: true, replace_acceptors: {role: acceptor, count: 17}, action_wait_ms: 0, links: [{target: {random: 1}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}]}
    - {at_slot: 101, max_excluded: 42, depth: 4}
    - {at_slot: 111, depth: 5}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
