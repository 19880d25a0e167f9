# FL4: but working breakers open at least
name: breaker-opens-across-a-short-release
controllers: 5
max_faults: 2
zones: 2
depth: 2
slots: 400
seed: 500642
link: {}
feeders: {max_per_site: 4, min_kw: 14000, max_kw: 98000, failed_percent: 2, unmetered_percent: 100, drift_percent: 3}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 0, stage_count: 2, mean_hold_slots: 200}
faults:
    - {at_slot: 34, action: order, target: {random: 1}, setpoint_kw: 642332}
    - {at_slot: 94, action: release, target: {random: 1}}
    - {at_slot: 128, action: order, target: {random: 1}, setpoint_kw: 642332}
    - {at_slot: 145, action: release, target: {random: 1}}
    - {at_slot: 156, action: order, target: {random: 1}, setpoint_kw: 642332}
    - {at_slot: 157, action: release, target: {random: 1}}
    - {at_slot: 159, action: order, target: {random: 1}, setpoint_kw: 642332}
    - {at_slot: 161, action: release, target: {random: 1}}
    - {at_slot: 163, action: order, target: {random: 1}, setpoint_kw: 642332}
simulator: {clock_offset_ms: 0.1, fsync_ms: 1, recovery_slots: 12}
