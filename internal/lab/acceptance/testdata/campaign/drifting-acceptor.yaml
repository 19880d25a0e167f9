# A controller with a true clock followed one acceptor's frame, and applied a slot early.
name: campaign-7862
controllers: 4
max_faults: 1
zones: 2
depth: 7
slots: 400
seed: 7862
link: {rate_kbit_s: 1000, delay_ms: 0, jitter_ms: 5, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 512}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 10, offset_ms: random, action: clock_drift, target: {ids: [0]}, duration_ms: 300, drift_ppm: 2658}
    - {at_slot: 17, offset_ms: random, action: fsync_error, target: {ids: [2, 1, 3, 0]}, duration_ms: 460}
    - {at_slot: 20, action: kill, target: {ids: [2, 1, 3, 0]}, duration_ms: 100}
    - {at_slot: 28, offset_ms: random, action: isolate, target: {role: acceptor, count: 1}, duration_ms: 6885, every_slots: 22, until_slot: 46, direction: in}
    - {at_slot: 20, offset_ms: random, action: isolate, target: {random: 3}, duration_ms: 300, every_slots: 20, until_slot: 86, direction: both}
    - {at_slot: 63, offset_ms: random, action: partition, target: {role: acceptor, count: 1}, duration_ms: 9828, every_slots: 8, until_slot: 114, direction: both}
    - {at_slot: 36, offset_ms: random, action: fsync_error, target: {ids: [1, 3]}, duration_ms: 8344}
    - {at_slot: 71, action: kill, target: {ids: [1, 3]}, duration_ms: 100}
    - {at_slot: 42, offset_ms: random, action: pause, target: {all: true}, duration_ms: 1235}
    - {at_slot: 41, offset_ms: random, action: clock_drift, target: {ids: [0]}, duration_ms: 6966, drift_ppm: 5110}
    - {at_slot: 4, offset_ms: random, action: pause, target: {role: relay, count: 2}, duration_ms: 1586}
    - {at_slot: 10, offset_ms: random, action: isolate, target: {role: coordinator, count: 1}, duration_ms: 300, direction: out}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
