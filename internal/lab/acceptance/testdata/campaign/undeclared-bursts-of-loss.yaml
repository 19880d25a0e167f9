# Undeclared bursts of loss ended a lease, because only declared loss lengthened the leases.
name: undeclared-bursts-of-loss
controllers: 222
max_faults: 10
zones: 7
depth: 2
slots: 400
seed: 9602245
link: {rate_kbit_s: 10000, delay_ms: 10, jitter_ms: 0, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 512, burst_ms: 5}
link_overrides:
    - {target: {every: 6, offset: 0}, declared: true, budget_per_slot: 16, overhead_bytes: 56}
    - {target: {every: 2, offset: 1}, loss_percent: 2, burst_ms: 50}
    - {target: {random: 1}, loss_percent: 2, burst_ms: 50}
policy: {confirmation_count: 4, min_hold_s: 5, restore_step_kw: 204547, restore_interval_s: 2}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 4, mean_hold_slots: 1, slot_count: 119, active_slots: 52, gap_slots: 6}
faults:
    - {at_slot: 7, offset_ms: random, action: kill, target: {random: 128}, duration_ms: 5769, disk: keep}
    - {at_slot: 228, offset_ms: random, action: fsync_error, target: {ids: [36, 123, 102, 146, 188, 156, 122, 89, 12, 53, 109, 25, 8, 60, 195, 136, 103, 81, 32, 83, 172, 193, 42, 61, 78, 192, 76, 96, 160, 50, 155, 176, 74, 190, 93, 3, 200, 22, 197, 174, 157, 99, 34, 148, 210, 132, 5, 170, 72, 138, 69, 106, 15, 143, 13, 11, 165, 30, 187, 120, 111, 141, 125, 101, 168, 217, 92, 147, 183, 169, 85, 177, 9, 163, 115, 105, 173, 151, 107, 108, 149, 118, 140, 37, 20, 88, 39, 219, 145, 27, 56, 6, 54, 158]}, duration_ms: 129}
    - {at_slot: 230, action: kill, target: {ids: [36, 123, 102, 146, 188, 156, 122, 89, 12, 53, 109, 25, 8, 60, 195, 136, 103, 81, 32, 83, 172, 193, 42, 61, 78, 192, 76, 96, 160, 50, 155, 176, 74, 190, 93, 3, 200, 22, 197, 174, 157, 99, 34, 148, 210, 132, 5, 170, 72, 138, 69, 106, 15, 143, 13, 11, 165, 30, 187, 120, 111, 141, 125, 101, 168, 217, 92, 147, 183, 169, 85, 177, 9, 163, 115, 105, 173, 151, 107, 108, 149, 118, 140, 37, 20, 88, 39, 219, 145, 27, 56, 6, 54, 158]}, duration_ms: 100}
    - {at_slot: 236, offset_ms: random, action: link_change, target: {role: acceptor, count: 152}, duration_ms: 5852, link: {delay_ms: 50}}
    - {at_slot: 115, offset_ms: random, action: loss_burst, target: {random: 61}, duration_ms: 1169, direction: in, loss_percent: 75}
    - {at_slot: 81, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 1820}
    - {at_slot: 89, offset_ms: random, action: link_change, target: {ids: [98, 97, 65, 160, 128, 64, 67, 34, 3, 32, 191, 2, 99, 159, 193, 161, 129, 33, 127, 194, 4, 35, 1]}, link: {loss_percent: 2, burst_ms: 5}}
    - {at_slot: 209, offset_ms: random, action: slow_disk, target: {role: relay, count: 1}, duration_ms: 6788, every_slots: 2, until_slot: 233, fsync_ms: 8}
    - {at_slot: 199, offset_ms: random, action: loss_burst, target: {role: coordinator, count: 1}, duration_ms: 8862, direction: both, loss_percent: 51}
    - {at_slot: 143, offset_ms: random, action: wrong_key, target: {role: acceptor, count: 5}, duration_ms: 300}
    - {at_slot: 143, offset_ms: random, action: kill, target: {ids: [193, 34]}, duration_ms: 4063, disk: empty}
    - {at_slot: 203, offset_ms: random, action: shutdown, target: {random: 1}, duration_ms: 11, every_slots: 10, until_slot: 236}
    - {at_slot: 211, offset_ms: random, action: reorder, target: {role: relay, count: 218}, duration_ms: 622, reorder_percent: 6, reorder_ms: 3993}
    - {at_slot: 217, action: coordinator_chain, duration_ms: 6, count: 3}
    - {at_slot: 130, offset_ms: random, action: kill, target: {ids: [34, 67, 193]}, duration_ms: 300, disk: empty}
    - {at_slot: 3, action: coordinator_chain, duration_ms: 70, every_slots: 7, until_slot: 68, count: 16}
    - {at_slot: 57, offset_ms: random, action: wrong_key, target: {role: relay, count: 118}, duration_ms: 1010}
    - {at_slot: 196, offset_ms: random, action: link_change, target: {random: 3}, duration_ms: 300, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}}
    - {at_slot: 203, offset_ms: random, action: slow_disk, target: {random: 1}, duration_ms: 5562, every_slots: 5, until_slot: 236, fsync_ms: 18}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
