# A frame that a fast oscillator had moved let a controller use a certificate before a lease had ended.
name: campaign-40982
controllers: 8
max_faults: 3
zones: 2
depth: 3
slots: 400
seed: 40982
link: {rate_kbit_s: 10000, delay_ms: 0, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 512}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, slot_count: 169}
faults:
    - {at_slot: 4, offset_ms: random, action: link_change, target: {all: true}, link: {delay_ms: 100}}
    - {at_slot: 44, offset_ms: random, action: clock_drift, target: {ids: [5, 1]}, duration_ms: 3657, drift_ppm: 4816}
    - {at_slot: 64, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 3447}
simulator: {clock_offset_ms: 4, fsync_ms: 4, recovery_slots: 12}
