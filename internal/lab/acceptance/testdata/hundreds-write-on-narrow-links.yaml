# Outputs stayed disarmed long after hundreds of sites had written in every slot.
name: campaign-9600619
controllers: 296
max_faults: 17
zones: 11
depth: 2
slots: 520
seed: 9600619
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 5, loss_percent: 1, duplicate_percent: 0, budget_per_slot: 512, burst_ms: 20}
link_overrides:
    - {target: {all: true}, declared: true, rate_kbit_s: 128}
trunk_kbit_s: 2160
policy: {confirmation_count: 4}
proposals: {pattern: emergency, per_slot: 296, min_kw: 0, max_kw: 1000000, slot_count: 345600, active_slots: 18, gap_slots: 82, trend: falling, repeat_slots: 1}
faults:
    - {at_slot: 10, offset_ms: random, action: loss_burst, target: {role: acceptor, count: 1}, duration_ms: 11, every_slots: 14, until_slot: 84, direction: both, loss_percent: 5}
    - {at_slot: 26, offset_ms: random, action: unblock, target: {ids: [224]}, site: 288}
    - {at_slot: 136, offset_ms: random, action: bit_flip, target: {ids: [49, 211, 205, 97, 67, 7, 51, 237, 122, 129, 69]}, count: 2}
    - {at_slot: 140, offset_ms: random, action: shutdown, target: {random: 13}, duration_ms: 979}
    - {at_slot: 150, offset_ms: random, action: pause, target: {zone: random}, duration_ms: 2333}
    - {at_slot: 210, offset_ms: random, action: clock_step, target: {ids: [201, 241, 184, 105, 75, 106, 11, 182, 93, 196, 10, 150, 289]}, duration_ms: 300, step_ms: 14}
    - {at_slot: 82, offset_ms: random, action: clock_step, target: {ids: [239, 93, 11, 270, 289, 75, 184, 241]}, duration_ms: 300, step_ms: 37}
    - {at_slot: 82, offset_ms: random, action: clock_step, target: {ids: [150, 200, 289, 184, 106, 239, 196, 75, 93, 105, 10, 11, 182, 270, 201]}, duration_ms: 2, every_slots: 18, until_slot: 85, step_ms: 6626}
    - {at_slot: 89, offset_ms: random, action: shutdown, target: {zone: random}, duration_ms: 300, every_slots: 22, until_slot: 96}
    - {at_slot: 98, offset_ms: random, action: pause, target: {random: 150}, duration_ms: 214, every_slots: 4, until_slot: 137}
    - {at_slot: 81, offset_ms: random, action: shutdown, target: {random: 9}, duration_ms: 9999, every_slots: 20, until_slot: 132}
    - {at_slot: 101, offset_ms: random, action: kill, target: {role: relay, count: 5}, duration_ms: 1371, disk: keep}
    - {at_slot: 219, offset_ms: random, action: pause, target: {role: coordinator, count: 6}, duration_ms: 6449}
    - {at_slot: 101, offset_ms: random, action: kill, target: {ids: [9, 211, 108, 205, 97, 122, 51, 129, 49, 67]}, duration_ms: 1474, every_slots: 21, until_slot: 142, disk: old}
    - {at_slot: 126, offset_ms: random, action: partition, target: {ids: [87, 113, 245, 151, 93, 7, 235, 286, 291, 18, 217, 189, 246, 37, 91]}, duration_ms: 300, direction: both}
    - {at_slot: 113, offset_ms: random, action: kill, target: {random: 278}, duration_ms: 2931, disk: keep}
    - {at_slot: 0, action: link_change, target: {all: true}, duration_ms: 69750, link: {overhead_bytes: 18}}
    - {at_slot: 0, action: link_change, target: {all: true}, duration_ms: 69750, link: {delay_ms: 15}}
changes:
    - {at_slot: 77, max_faults: 14, max_excluded: 214, links: [{target: {random: 263}, budget_per_slot: 16}]}
simulator: {clock_offset_ms: 0, fsync_ms: 4, recovery_slots: 12}
