# The checker required a fall during a one-way partition, in which no certificate reached a majority of the coordinators.
name: campaign-14000487
controllers: 9
max_faults: 0
zones: 6
depth: 2
slots: 400
seed: 14000487
link: {rate_kbit_s: 1000, delay_ms: 1, jitter_ms: 2, loss_percent: 1, duplicate_percent: 2, budget_per_slot: 96}
link_overrides:
    - {target: {every: 9, offset: 6}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}
    - {target: {random: 1}, declared: true, rate_kbit_s: 64}
trunk_kbit_s: 2000
policy: {confirmation_count: 1}
proposals: {pattern: emergency, per_slot: 9, min_kw: 0, max_kw: 1000000, slot_count: 3, hold_until_lowered: true, active_slots: 17, gap_slots: 86, trend: falling, repeat_slots: 5}
faults:
    - {at_slot: 6, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 300}
    - {at_slot: 17, offset_ms: random, action: clock_drift, target: {ids: [3]}, duration_ms: 300, drift_ppm: 1765}
    - {at_slot: 189, offset_ms: random, action: power_loss, target: {role: acceptor, count: 1}, duration_ms: 2118}
    - {at_slot: 103, offset_ms: random, action: block, target: {random: 1}, site: 4}
    - {at_slot: 189, offset_ms: random, action: block, target: {random: 1}, every_slots: 12, until_slot: 218, site: 4}
    - {at_slot: 104, offset_ms: random, action: pause, target: {random: 1}, duration_ms: 14}
    - {at_slot: 109, offset_ms: random, action: partition, target: {zone: random}, duration_ms: 30000, direction: out}
    - {at_slot: 189, offset_ms: random, action: power_loss, target: {random: 4}, duration_ms: 300, every_slots: 15, until_slot: 217}
    - {at_slot: 193, offset_ms: random, action: clock_drift, target: {random: 1}, duration_ms: 593, drift_ppm: 3}
    - {at_slot: 80, offset_ms: random, action: partition, target: {all: true}, duration_ms: 4051, direction: out}
    - {at_slot: 91, action: pause, target: {ids: [4]}, duration_ms: 6672}
    - {at_slot: 91, offset_ms: random, action: release, target: {ids: [4]}}
    - {at_slot: 92, offset_ms: random, action: order, target: {random: 1}, setpoint_kw: 1543880}
    - {at_slot: 94, offset_ms: random, action: block, target: {ids: [1]}, site: 4}
    - {at_slot: 96, offset_ms: random, action: unblock, target: {random: 1}, site: 4}
    - {at_slot: 104, action: link_change, target: {all: true}, duration_ms: 2599, link: {zone_delay_ms: 30}}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
