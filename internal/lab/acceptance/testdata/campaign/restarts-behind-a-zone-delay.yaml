# Round trips within a zone hid the delay to the other zone from the roster, so its sites were fenced once their frames had expired.
name: restarts-behind-a-zone-delay
controllers: 8
max_faults: 2
max_excluded: 6
zones: 2
depth: 2
slots: 400
seed: 77001520
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 2, budget_per_slot: 96}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 4, mean_hold_slots: 20, slot_count: 6, active_slots: 17, gap_slots: 32}
faults:
    - {at_slot: 1, offset_ms: random, action: wrong_key, target: {random: 2}, duration_ms: 300}
    - {at_slot: 219, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 135}
    - {at_slot: 231, offset_ms: random, action: wrong_config, target: {random: 3}, duration_ms: 363}
    - {at_slot: 40, offset_ms: random, action: wrong_key, target: {random: 3}, duration_ms: 866}
    - {at_slot: 49, offset_ms: random, action: kill, target: {ids: [4]}, duration_ms: 2343, every_slots: 11, until_slot: 71, disk: old}
    - {at_slot: 203, offset_ms: random, action: wrong_key, target: {random: 3}, duration_ms: 300}
    - {at_slot: 92, offset_ms: random, action: wrong_config, target: {random: 4}, duration_ms: 330}
    - {at_slot: 103, offset_ms: random, action: clock_drift, target: {ids: [3]}, duration_ms: 3419, drift_ppm: 8206}
    - {at_slot: 103, offset_ms: random, action: wrong_key, target: {zone: random}, duration_ms: 74}
    - {at_slot: 219, offset_ms: random, action: wrong_key, target: {role: coordinator, count: 1}, duration_ms: 306, every_slots: 18, until_slot: 236}
    - {at_slot: 222, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 90}
    - {at_slot: 24, offset_ms: random, action: kill, target: {ids: [5]}, duration_ms: 1045, every_slots: 5, until_slot: 44, disk: old}
    - {at_slot: 57, offset_ms: random, action: kill, target: {role: acceptor, count: 1}, duration_ms: 65, every_slots: 12, until_slot: 83, disk: keep}
    - {at_slot: 67, action: pause, target: {ids: [1]}, duration_ms: 1325}
    - {at_slot: 71, offset_ms: random, action: release, target: {ids: [1]}}
    - {at_slot: 72, offset_ms: random, action: block, target: {random: 1}, site: 1}
    - {at_slot: 38, action: link_change, target: {all: true}, link: {zone_delay_ms: 80}}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
