# N150: an outage just after all sites had applied an order restarted its minimum hold.
name: outage-restarts-min-hold
controllers: 5
max_faults: 1
zones: 5
depth: 2
slots: 220
seed: 1
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0, budget_per_slot: 128}
policy: {min_hold_s: 20}
proposals: {pattern: zipf, per_slot: 3, min_kw: 0, max_kw: 1000}
faults:
    - {at_slot: 39, offset_ms: 100, action: order, target: {ids: [3]}, setpoint_kw: 500000, slot_count: 2}
    - {at_slot: 41, offset_ms: 200, action: isolate, target: {all: true}, duration_ms: 15000}
simulator: {clock_offset_ms: 0, fsync_ms: 1, recovery_slots: 12}
