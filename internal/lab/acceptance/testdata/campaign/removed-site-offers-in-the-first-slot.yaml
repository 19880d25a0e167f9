# A removed site still offers its hold for the first slot of the epoch that removes it.
name: removed-site-offers-in-the-first-slot
controllers: 4
max_faults: 1
zones: 2
depth: 5
slots: 760
seed: 881022
link: {rate_kbit_s: 10000, delay_ms: 5, jitter_ms: 2, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 512}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, slot_count: 3}
faults:
    - {at_slot: 86, offset_ms: random, action: disk_full, target: {ids: [2, 0]}, duration_ms: 942}
    - {at_slot: 91, action: kill, target: {ids: [2, 0]}, duration_ms: 100}
    - {at_slot: 131, offset_ms: random, action: power_loss, target: {ids: [0]}, duration_ms: 822}
    - {at_slot: 86, action: coordinator_chain, duration_ms: 9553, count: 1}
    - {at_slot: 80, offset_ms: random, action: clock_step, target: {ids: [2]}, duration_ms: 761, step_ms: -313}
changes:
    - {at_slot: 70, links: [{target: {random: 1}, rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}]}
    - {at_slot: 76, remove: {random: 1}, replace_acceptors: {all: true}}
simulator: {clock_offset_ms: 1, fsync_ms: 1, recovery_slots: 12}
