# Two of three acceptors proposed different rosters for 30 s, because one had got the last roster too late to adopt it.
name: late-roster-divides-a-bare-majority
controllers: 4
max_faults: 1
zones: 4
depth: 2
slots: 520
seed: 210425
link: {}
feeders: {max_per_site: 1, min_kw: 250000, max_kw: 1750000, breaker_timeout_ms: 4000, load_percent: 30, exporting_percent: 25, breaker_ms: 4000, drift_percent: 20, meter_lag_ms: 300, false_closed_percent: 15, missing_position_percent: 100, gateway: event, poll_ms: 4000, report_delay_ms: 2000}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 0, stage_count: 2, mean_hold_slots: 200}
faults:
    - {at_slot: 32, action: order, target: {random: 1}, setpoint_kw: 785955}
    - {at_slot: 45, action: release, target: {random: 1}}
    - {at_slot: 94, action: order, target: {random: 1}, setpoint_kw: 785955}
    - {at_slot: 95, action: release, target: {random: 1}}
    - {at_slot: 147, action: order, target: {random: 1}, setpoint_kw: 785955}
    - {at_slot: 78, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 227, disk: empty}
    - {at_slot: 75, offset_ms: random, action: isolate, target: {ids: [2, 3]}, duration_ms: 1684}
    - {at_slot: 14, action: inhibit, target: {ids: [1]}, duration_ms: 32368, point: 0}
    - {at_slot: 87, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 28457, disk: keep}
changes:
    - {at_slot: 88, add: 1, start_slot: 151}
simulator: {clock_offset_ms: 0.1, fsync_ms: 1, recovery_slots: 12}
