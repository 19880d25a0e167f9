# A census that lacked a site behind the setpoint lowered no bound, so the output fell seconds late.
name: campaign-110008186
controllers: 8
max_faults: 1
zones: 1
depth: 2
slots: 400
seed: 110008186
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 128}
policy: {confirmation_count: 3, order_mode: add}
proposals: {pattern: emergency, per_slot: 8, min_kw: 0, max_kw: 1000000, slot_count: 58, active_slots: 129, gap_slots: 67, trend: falling, repeat_slots: 1}
faults:
    - {at_slot: 81, offset_ms: random, action: partition, target: {role: acceptor, count: 1}, duration_ms: 9022, direction: in}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
