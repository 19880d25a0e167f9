# One dead site with an omitted write kept a floor that needs 7 sites.
name: campaign-73000186
controllers: 20
max_faults: 9
zones: 18
depth: 2
slots: 260
seed: 7
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 5, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 512}
link_overrides:
    - {target: {all: true}, delay_ms: 15}
policy: {confirmation_count: 7, min_hold_s: 0.5, restore_step_kw: 237583, restore_interval_s: 2}
proposals: {pattern: emergency, per_slot: 16, min_kw: 0, max_kw: 1000000, slot_count: 8, hold_until_lowered: true, active_slots: 193, gap_slots: 5, trend: rising, repeat_slots: 1}
faults:
    - {at_slot: 127, offset_ms: random, action: kill, target: {ids: [16, 19, 8, 17, 2, 3, 10, 14]}}
    - {at_slot: 21, offset_ms: random, action: partition, target: {zone: random}, duration_ms: 2107, direction: both}
    - {at_slot: 27, offset_ms: random, action: loss_burst, target: {role: acceptor, count: 1}, duration_ms: 1940, direction: out, loss_percent: 47}
    - {at_slot: 6, offset_ms: random, action: loss_burst, target: {random: 1}, duration_ms: 584, direction: both, loss_percent: 48}
    - {at_slot: 112, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 3395, every_slots: 16, until_slot: 181, direction: both}
simulator: {clock_offset_ms: 4, fsync_ms: 4, recovery_slots: 12}
