# T1: and no datagram lost or late
name: campaign-1201371
controllers: 5
max_faults: 2
max_excluded: 4
zones: 1
depth: 2
slots: 400
seed: 1201371
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 5, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, declared: true, rate_kbit_s: 128}
proposals: {pattern: emergency, per_slot: 4, min_kw: 0, max_kw: 1000000, slot_count: 6, active_slots: 20, gap_slots: 22, trend: rising}
faults:
    - {at_slot: 148, offset_ms: random, action: maintenance, target: {random: 3}, duration_ms: 1382}
    - {at_slot: 149, offset_ms: random, action: shutdown, target: {role: coordinator, count: 2}, duration_ms: 300}
    - {at_slot: 112, offset_ms: random, action: fsync_error, target: {ids: [1, 3, 0, 2]}, duration_ms: 1022}
    - {at_slot: 118, action: kill, target: {ids: [1, 3, 0, 2]}, duration_ms: 100}
    - {at_slot: 64, offset_ms: random, action: unblock, target: {ids: [4]}, site: 2}
    - {at_slot: 70, offset_ms: random, action: fsync_error, target: {ids: [2, 4]}, duration_ms: 300}
    - {at_slot: 73, action: kill, target: {ids: [2, 4]}, duration_ms: 100}
    - {at_slot: 73, offset_ms: random, action: isolate, target: {all: true}, duration_ms: 668, every_slots: 8, until_slot: 106, direction: out}
simulator: {clock_offset_ms: 4, fsync_ms: 4, recovery_slots: 12, second_source_lag_slots: 1}
