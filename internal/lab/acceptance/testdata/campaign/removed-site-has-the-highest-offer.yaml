# The first slot of an epoch was refused, because the relays had kept only the offer of a site that the epoch removes.
name: removed-site-has-the-highest-offer
controllers: 5
max_faults: 1
zones: 1
depth: 1
slots: 520
seed: 95051
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0, budget_per_slot: 128}
proposals: {pattern: zipf, per_slot: 5, min_kw: 0, max_kw: 1000000, slot_count: 119}
faults:
    - {at_slot: 230, offset_ms: random, action: fsync_error, target: {ids: [2, 0, 1]}, duration_ms: 300}
    - {at_slot: 233, action: kill, target: {ids: [2, 0, 1]}, duration_ms: 100}
    - {at_slot: 236, offset_ms: random, action: clock_step, target: {ids: [2]}, duration_ms: 300, step_ms: 133}
    - {at_slot: 141, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 6286, every_slots: 4, until_slot: 171}
    - {at_slot: 146, offset_ms: random, action: pause, target: {role: coordinator, count: 2}, duration_ms: 4}
    - {at_slot: 488, action: kill, target: {ids: [3]}}
changes:
    - {at_slot: 23, remove: {role: acceptor, count: 1}}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
