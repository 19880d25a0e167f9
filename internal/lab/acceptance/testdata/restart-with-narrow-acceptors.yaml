name: restart-with-narrow-acceptors
controllers: 785
max_faults: 10
zones: 15
depth: 5
slots: 160
seed: 2
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 2, duplicate_percent: 2, budget_per_slot: 128}
link_overrides:
    - {target: {all: true}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1, overhead_bytes: 120}
proposals: {pattern: zipf, per_slot: 238, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 1, action: link_change, target: {ids: [367, 0, 157, 681, 471, 628, 54, 317, 735, 368, 106, 211, 53, 524, 314, 105, 262, 576, 158, 210, 419, 263, 1]}, link: {rate_kbit_s: 128}}
    - {at_slot: 2, action: kill, target: {all: true}, duration_ms: 100}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
