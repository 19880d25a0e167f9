# N331: the counts of the slot before a change omitted the removed site without naming it.
name: campaign-87008550
controllers: 4
max_faults: 1
zones: 1
depth: 2
slots: 200
seed: 87008927
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 128, burst_ms: 100}
link_overrides:
    - {target: {all: true}, rate_kbit_s: 64}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 3, offset_ms: random, action: partition, target: {random: 1}, duration_ms: 1222, direction: out}
    - {at_slot: 75, offset_ms: random, action: wrong_config, target: {random: 4}, duration_ms: 438}
    - {at_slot: 39, offset_ms: random, action: power_loss, target: {role: coordinator, count: 2}, duration_ms: 300}
    - {at_slot: 69, offset_ms: random, action: clock_step, target: {ids: [2]}, duration_ms: 300, step_ms: 22}
    - {at_slot: 67, offset_ms: random, action: block, target: {ids: [1]}, site: 0}
    - {at_slot: 69, offset_ms: random, action: partition, target: {random: 2}, duration_ms: 300, direction: both}
    - {at_slot: 65, offset_ms: random, action: maintenance, target: {role: coordinator, count: 1}, duration_ms: 300, every_slots: 3, until_slot: 77}
    - {at_slot: 73, offset_ms: random, action: partition, target: {role: acceptor, count: 2}, duration_ms: 4406, direction: in}
    - {at_slot: 96, offset_ms: random, action: block, target: {random: 1}, every_slots: 17, until_slot: 160, site: 2}
    - {at_slot: 112, offset_ms: random, action: fsync_error, target: {ids: [0, 2]}, duration_ms: 300}
    - {at_slot: 115, action: kill, target: {ids: [0, 2]}, duration_ms: 100}
    - {at_slot: 122, offset_ms: random, action: partition, target: {role: coordinator, count: 2}, duration_ms: 300, direction: in}
    - {at_slot: 93, action: pause, target: {ids: [2]}, duration_ms: 4599}
    - {at_slot: 60, offset_ms: random, action: loss_burst, target: {role: relay, count: 1}, duration_ms: 911, direction: in, loss_percent: 63}
    - {at_slot: 88, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 279, disk: old}
    - {at_slot: 131, offset_ms: random, action: kill, target: {ids: [1]}, duration_ms: 1614, disk: empty}
changes:
    - {at_slot: 56, proposal_caps: [{target: {random: 1}, cap_kw: 55169}], links: [{target: {random: 1}, budget_per_slot: 32}]}
    - {at_slot: 118, remove: {random: 1}, replace_acceptors: {role: acceptor, count: 1}}
simulator: {clock_offset_ms: 1, fsync_ms: 1}
