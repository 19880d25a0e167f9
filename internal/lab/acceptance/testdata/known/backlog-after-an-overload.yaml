# T1: and no datagram lost or late
name: backlog-after-an-overload
controllers: 7
max_faults: 2
zones: 1
depth: 2
slots: 130
seed: 3
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 5, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 512}
link_overrides:
    - {target: {zone: random}, declared: true, rate_kbit_s: 64}
policy: {confirmation_count: 3, min_hold_s: 5}
proposals: {pattern: emergency, per_slot: 7, min_kw: 0, max_kw: 1000000, slot_count: 345600, hold_until_lowered: true, active_slots: 167, gap_slots: 7, trend: equal, repeat_slots: 2}
faults:
    - {at_slot: 0, action: link_change, target: {zone: random}, duration_ms: 20000, link: {overhead_bytes: 200}}
simulator: {clock_offset_ms: 0, fsync_ms: 0.1}
