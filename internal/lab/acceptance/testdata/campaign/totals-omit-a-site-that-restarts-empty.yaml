# A site with an empty disk reported 0 kW before its witnesses had answered.
name: totals-omit-a-site-that-restarts-empty
controllers: 6
max_faults: 1
zones: 3
depth: 2
slots: 170
seed: 916208
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 96}
feeders: {sites: {ids: [0, 1, 2, 3, 4]}, max_per_site: 4, min_kw: 40000, max_kw: 280000, load_percent: 60, failed_percent: 20, breaker_ms: 90, light_priority: 2}
proposals: {pattern: zipf, per_slot: 1, min_kw: 0, max_kw: 1000000, hold_until_lowered: true}
faults:
    - {at_slot: 133, offset_ms: random, action: kill, target: {ids: [0]}, duration_ms: 551, disk: empty}
    - {at_slot: 133, offset_ms: random, action: torn_write, target: {role: relay, count: 4}, duration_ms: 300}
    - {at_slot: 19, action: isolate, target: {ids: [3]}, duration_ms: 6287}
    - {at_slot: 23, offset_ms: random, action: block, target: {ids: [1]}, site: 3}
changes:
    - {at_slot: 4, zones: 3, max_setpoint_kw: 129404}
    - {at_slot: 44, add: 1, start_slot: 64, replace_acceptors: {role: acceptor, count: 1}, max_faults: 1}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
