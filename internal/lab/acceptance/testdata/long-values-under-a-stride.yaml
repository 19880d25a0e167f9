# All sites write in every slot on links that need a stride. Proposals and votes grow from 27 to 145 bytes.
name: long-values-under-a-stride
controllers: 296
max_faults: 14
zones: 11
depth: 2
slots: 50
link: {rate_kbit_s: 128, delay_ms: 5, jitter_ms: 5, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 512, burst_ms: 20}
link_overrides:
    - {target: {random: 263}, declared: true, budget_per_slot: 16}
trunk_kbit_s: 2160
policy: {confirmation_count: 4}
proposals: {pattern: emergency, per_slot: 296, min_kw: 0, max_kw: 1000000, slot_count: 345600, active_slots: 18, gap_slots: 6, trend: falling, repeat_slots: 1}
simulator: {clock_offset_ms: 0, fsync_ms: 4}
