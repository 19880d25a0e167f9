# Long values built a backlog faster than the action delay rose. The outputs were then withheld for 11 s.
name: withholding-after-overload
controllers: 150
max_faults: 17
zones: 6
slots: 136
link: {rate_kbit_s: 128, delay_ms: 5, jitter_ms: 5, loss_percent: 1, budget_per_slot: 512, burst_ms: 20}
trunk_kbit_s: 2160
policy: {confirmation_count: 4}
proposals: {pattern: emergency, per_slot: 150, slot_count: 345600, active_slots: 18, gap_slots: 82, trend: falling, repeat_slots: 1}
seed: 2
simulator: {recovery_slots: 16}
