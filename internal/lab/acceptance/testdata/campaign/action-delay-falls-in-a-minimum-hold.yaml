# A fall of the action delay ended the minimum hold early.
name: campaign-7200278
controllers: 9
max_faults: 4
zones: 9
depth: 2
slots: 400
seed: 7200278
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128, burst_ms: 100}
link_overrides:
    - {target: {zone: random}, overhead_bytes: 56}
    - {target: {random: 1}, loss_percent: 2, burst_ms: 5}
    - {target: {every: 7, offset: 1}, rate_kbit_s: 256}
policy: {confirmation_count: 7, min_hold_s: 5, restore_step_kw: 202797, restore_interval_s: 0.25}
proposals: {pattern: zipf, per_slot: 8, min_kw: 0, max_kw: 1000000, slot_count: 6, hold_until_lowered: true, active_slots: 57, gap_slots: 3}
faults:
    - {at_slot: 5, offset_ms: random, action: clock_drift, target: {ids: [0, 4, 1]}, duration_ms: 1494, drift_ppm: 734}
    - {at_slot: 15, offset_ms: random, action: clock_drift, target: {ids: [4, 0]}, duration_ms: 300, drift_ppm: 1166}
    - {at_slot: 24, offset_ms: random, action: link_change, target: {ids: [0, 6]}, link: {rate_kbit_s: 64}}
    - {at_slot: 233, action: coordinator_chain, duration_ms: 300, count: 3}
    - {at_slot: 70, offset_ms: random, action: link_change, target: {random: 4}, duration_ms: 1181, every_slots: 8, until_slot: 126, link: {overhead_bytes: 56}}
    - {at_slot: 78, offset_ms: random, action: link_change, target: {random: 5}, duration_ms: 695, every_slots: 21, until_slot: 100, link: {delay_ms: 100}}
    - {at_slot: 89, offset_ms: random, action: link_change, target: {random: 4}, duration_ms: 3392, every_slots: 4, until_slot: 121, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
