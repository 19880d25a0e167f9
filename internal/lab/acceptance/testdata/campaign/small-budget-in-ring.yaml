# A controller with a budget of 16 was a coordinator, a head and a certifier in one slot.
name: campaign-507174
controllers: 4
max_faults: 1
zones: 4
depth: 7
slots: 400
seed: 507174
link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 5, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 128}
link_overrides:
    - {target: {every: 7, offset: 6}, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}
    - {target: {random: 1}, declared: true, budget_per_slot: 16, overhead_bytes: 18}
    - {target: {all: true}, loss_percent: 2, burst_ms: 5}
policy: {confirmation_count: 4, min_hold_s: 0.5}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000, hold_until_lowered: true, active_slots: 40, gap_slots: 5}
simulator: {clock_offset_ms: 1, fsync_ms: 0.1, recovery_slots: 12}
