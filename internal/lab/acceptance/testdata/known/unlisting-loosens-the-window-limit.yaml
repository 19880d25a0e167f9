# N788: is beyond its limit
name: campaign-60504
controllers: 4
max_faults: 1
zones: 1
depth: 5
slots: 640
seed: 60504
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 96}
link_overrides:
    - {target: {random: 1}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}
    - {target: {zone: random}, overhead_bytes: 120}
    - {target: {random: 1}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 10, loss_percent: 1}
feeders: {sites: {ids: [1, 2, 3]}, max_per_site: 16, min_kw: 98039, max_kw: 686273, rotation_period_ms: 20000, load_percent: 30, failed_percent: 20}
proposals: {pattern: stages, per_slot: 2, min_kw: 0, max_kw: 1000000, stage_count: 3, mean_hold_slots: 20}
faults:
    - {at_slot: 43, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 300, every_slots: 23, until_slot: 50, direction: out}
    - {at_slot: 51, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 3659, direction: in}
    - {at_slot: 49, offset_ms: random, action: fsync_error, target: {ids: [1, 0, 3]}, duration_ms: 908}
    - {at_slot: 54, action: kill, target: {ids: [1, 0, 3]}, duration_ms: 100}
    - {at_slot: 131, offset_ms: random, action: maintenance, target: {random: 1}, duration_ms: 5529, every_slots: 22, until_slot: 143}
    - {at_slot: 34, action: coordinator_chain, duration_ms: 4139, count: 2}
    - {at_slot: 104, action: coordinator_chain, duration_ms: 1253, count: 2}
changes:
    - {at_slot: 102, remove: {role: acceptor, count: 1}, zones: 3}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
