# An acceptor whose clock was 51 ms ahead took that for a slow link, and the wider bound verified the clock against most answers.
name: clock-offset-widens-its-bound
controllers: 9
max_faults: 2
zones: 2
depth: 2
slots: 400
seed: 7100196
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 0, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128}
policy: {confirmation_count: 1}
proposals: {pattern: emergency, per_slot: 7, min_kw: 0, max_kw: 1000000, slot_count: 6, hold_until_lowered: true, active_slots: 64, gap_slots: 46, trend: falling, stagger_slots: 65, repeat_slots: 1}
faults:
    - {at_slot: 3, offset_ms: random, action: kill, target: {ids: [0, 7]}}
    - {at_slot: 1, offset_ms: random, action: isolate, target: {role: coordinator, count: 3}, duration_ms: 11, every_slots: 22, until_slot: 22, direction: in}
    - {at_slot: 11, offset_ms: random, action: loss_burst, target: {random: 3}, duration_ms: 1117, direction: both, loss_percent: 12}
    - {at_slot: 173, offset_ms: random, action: bit_flip, target: {ids: [7]}, every_slots: 6, until_slot: 218, count: 2}
    - {at_slot: 180, offset_ms: random, action: reorder, target: {zone: random}, duration_ms: 300, reorder_percent: 5, reorder_ms: 248}
    - {at_slot: 188, offset_ms: random, action: clock_step, target: {ids: [1, 5, 3]}, duration_ms: 300, step_ms: 266761}
    - {at_slot: 192, offset_ms: random, action: unblock, target: {random: 1}, site: 6}
    - {at_slot: 202, offset_ms: random, action: isolate, target: {random: 3}, duration_ms: 9352, direction: out}
    - {at_slot: 213, offset_ms: random, action: wrong_config, target: {random: 1}, duration_ms: 734}
    - {at_slot: 37, offset_ms: random, action: kill, target: {ids: [7]}, duration_ms: 122, disk: empty}
    - {at_slot: 45, offset_ms: random, action: clock_step, target: {ids: [1, 5]}, duration_ms: 9491, every_slots: 21, until_slot: 98, step_ms: 51}
    - {at_slot: 95, offset_ms: random, action: link_change, target: {zone: random}, duration_ms: 23, link: {rate_kbit_s: 10000, delay_ms: 2, jitter_ms: 1}}
    - {at_slot: 98, offset_ms: random, action: isolate, target: {role: acceptor, count: 4}, duration_ms: 265, direction: out}
    - {at_slot: 8, offset_ms: random, action: clock_drift, target: {role: acceptor, count: 1}, duration_ms: 3543, drift_ppm: -14}
    - {at_slot: 157, offset_ms: random, action: loss_burst, target: {all: true}, duration_ms: 1770, direction: out, loss_percent: 10}
    - {at_slot: 159, offset_ms: random, action: maintenance, target: {role: acceptor, count: 8}, duration_ms: 300}
    - {at_slot: 205, offset_ms: random, action: unblock, target: {ids: [3]}, site: 2}
    - {at_slot: 204, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 300, direction: both}
    - {at_slot: 194, offset_ms: random, action: kill, target: {zone: random}, duration_ms: 406, disk: keep}
    - {at_slot: 47, offset_ms: random, action: maintenance, target: {role: relay, count: 1}, duration_ms: 4135}
    - {at_slot: 110, offset_ms: random, action: pause, target: {random: 3}, duration_ms: 64}
    - {at_slot: 112, offset_ms: random, action: kill, target: {ids: [7]}, duration_ms: 9, disk: empty}
    - {at_slot: 204, offset_ms: random, action: wrong_config, target: {all: true}, duration_ms: 300}
    - {at_slot: 189, offset_ms: random, action: kill, target: {ids: [0, 7]}, duration_ms: 84, disk: old}
    - {at_slot: 13, offset_ms: random, action: kill, target: {random: 2}, duration_ms: 42, every_slots: 6, until_slot: 88, disk: keep}
simulator: {clock_offset_ms: 4, fsync_ms: 1, recovery_slots: 12}
