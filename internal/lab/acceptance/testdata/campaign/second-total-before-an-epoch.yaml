# An added site reported a second total of the slots before its epoch, with its own datagrams.
name: feeders-3159
controllers: 6
max_faults: 2
zones: 5
depth: 2
slots: 880
seed: 3159
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 96}
feeders: {sites: {ids: [0, 1, 2, 3, 4]}, max_per_site: 16, min_kw: 11764, max_kw: 82351, load_percent: 60, breaker_ms: 2000, drift_percent: 3, light_priority: 2}
proposals: {pattern: emergency, per_slot: 3, min_kw: 0, max_kw: 1000000, slot_count: 118, hold_until_lowered: true, active_slots: 16, gap_slots: 40, trend: equal, stagger_slots: 8, repeat_slots: 6}
faults:
    - {at_slot: 116, offset_ms: random, action: kill, target: {ids: [3, 1]}, duration_ms: 8161, every_slots: 17, until_slot: 177, disk: old}
    - {at_slot: 70, offset_ms: random, action: partition, target: {role: relay, count: 1}, duration_ms: 288, direction: both}
    - {at_slot: 222, action: inhibit, target: {random: 1}, duration_ms: 2750, close_breakers: true}
    - {at_slot: 220, action: inhibit, target: {random: 1}, duration_ms: 2250, point: 0}
changes:
    - {at_slot: 74, max_excluded: 3}
    - {at_slot: 74, rival: true, proposal_caps: [{target: {all: true}, cap_kw: 604467}]}
    - {at_slot: 121, replace_acceptors: {all: true}, policy: {confirmation_count: 4, min_hold_s: 5, restore_step_kw: 180257, restore_interval_s: 0.25, restore_only_on_release: true}}
    - {at_slot: 131, add: 1, start_slot: 163, max_faults: 2}
simulator: {clock_offset_ms: 0, fsync_ms: 0.1, recovery_slots: 12}
