# CF1: the audit expected closings, although the load still waited for a release after the end of that policy.
name: campaign-9302268
controllers: 8
max_faults: 0
zones: 6
depth: 2
slots: 760
seed: 9302268
link: {rate_kbit_s: 512, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, duplicate_percent: 0, budget_per_slot: 96}
link_overrides:
    - {target: {every: 3, offset: 2}, declared: true, loss_percent: 2, burst_ms: 0}
policy: {min_hold_s: 5, restore_step_kw: 153380, restore_interval_s: 2, restore_only_on_release: true}
feeders: {sites: {ids: [0, 2, 3, 5, 6]}, max_per_site: 16, min_kw: 11764, max_kw: 82351, load_percent: 130, breaker_ms: 2000}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, hold_until_lowered: true}
changes:
    - {at_slot: 18, add: 1, start_slot: 21, replace_acceptors: {all: true}}
    - {at_slot: 82, zones: 8}
    - {at_slot: 121, remove: {role: acceptor, count: 2}, policy: {}}
simulator: {clock_offset_ms: 1, fsync_ms: 4, recovery_slots: 12}
