# Round 1 waited for offers, and pulls and the promises of unaddressed acceptors exceeded a budget of 32.
name: campaign-5005825
controllers: 25
max_faults: 1
zones: 6
depth: 2
slots: 520
seed: 5005825
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 2, budget_per_slot: 128}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, hold_until_lowered: true, active_slots: 15, gap_slots: 39}
faults:
    - {at_slot: 9, offset_ms: random, action: kill, target: {ids: [7]}, duration_ms: 3587, every_slots: 7, until_slot: 57, disk: old}
    - {at_slot: 228, offset_ms: random, action: kill, target: {role: acceptor, count: 1}, duration_ms: 3034, disk: keep}
    - {at_slot: 72, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 6876}
    - {at_slot: 123, offset_ms: random, action: kill, target: {ids: [7]}, duration_ms: 393, disk: empty}
    - {at_slot: 38, offset_ms: random, action: disk_full, target: {ids: [6, 0, 8, 4, 17, 13, 1, 22, 3, 9]}, duration_ms: 4}
    - {at_slot: 40, action: kill, target: {ids: [6, 0, 8, 4, 17, 13, 1, 22, 3, 9]}, duration_ms: 100}
    - {at_slot: 41, offset_ms: random, action: pause, target: {role: coordinator, count: 4}, duration_ms: 277}
    - {at_slot: 212, offset_ms: random, action: partition, target: {role: relay, count: 2}, duration_ms: 539, direction: both}
    - {at_slot: 213, offset_ms: random, action: disk_full, target: {ids: [15, 3, 6, 10, 7, 2, 23, 21, 8]}, duration_ms: 2}
    - {at_slot: 215, action: kill, target: {ids: [15, 3, 6, 10, 7, 2, 23, 21, 8]}, duration_ms: 100}
    - {at_slot: 205, offset_ms: random, action: pause, target: {all: true}, duration_ms: 300}
    - {at_slot: 211, offset_ms: random, action: partition, target: {zone: random}, duration_ms: 300, direction: out}
    - {at_slot: 218, offset_ms: random, action: clock_step, target: {ids: [18, 0]}, duration_ms: 300, step_ms: 567}
    - {at_slot: 230, offset_ms: random, action: kill, target: {ids: [7]}, duration_ms: 921, disk: old}
    - {at_slot: 230, offset_ms: random, action: disk_full, target: {ids: [19, 2, 6, 24, 20, 7, 16, 21, 4, 15, 5, 22, 12, 18, 23, 11, 0, 14, 10]}, duration_ms: 300}
    - {at_slot: 233, action: kill, target: {ids: [19, 2, 6, 24, 20, 7, 16, 21, 4, 15, 5, 22, 12, 18, 23, 11, 0, 14, 10]}, duration_ms: 100}
    - {at_slot: 234, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 268}
    - {at_slot: 213, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 300}
    - {at_slot: 187, offset_ms: random, action: pause, target: {all: true}, duration_ms: 37, every_slots: 13, until_slot: 236}
    - {at_slot: 194, offset_ms: random, action: partition, target: {role: relay, count: 1}, duration_ms: 300, every_slots: 8, until_slot: 213, direction: both}
    - {at_slot: 103, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 1228, direction: in}
    - {at_slot: 115, offset_ms: random, action: kill, target: {ids: [7]}, duration_ms: 300, disk: old}
changes:
    - {at_slot: 109, max_faults: 7, links: [{target: {all: true}, budget_per_slot: 32}]}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
