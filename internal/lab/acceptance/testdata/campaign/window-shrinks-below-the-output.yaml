# N621: a fall after an outage retracted openings whose reported load the output needed.
name: campaign-110004936
controllers: 5
max_faults: 2
zones: 4
depth: 2
slots: 400
seed: 110004936
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 96}
policy: {confirmation_count: 2}
feeders: {max_per_site: 16, min_kw: 4117, max_kw: 28822, load_percent: 130, exporting_percent: 25}
proposals: {pattern: emergency, per_slot: 5, min_kw: 0, max_kw: 1000000, slot_count: 8, active_slots: 127, gap_slots: 47, trend: distinct, stagger_slots: 2, repeat_slots: 2}
faults:
    - {at_slot: 53, offset_ms: random, action: kill, target: {all: true}, duration_ms: 300, disk: keep}
    - {at_slot: 46, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 1082, disk: keep}
    - {at_slot: 47, action: coordinator_chain, duration_ms: 794, count: 3}
    - {at_slot: 54, offset_ms: random, action: disk_full, target: {ids: [4, 1, 2, 3, 0]}, duration_ms: 7504}
    - {at_slot: 86, action: kill, target: {ids: [4, 1, 2, 3, 0]}, duration_ms: 100}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
