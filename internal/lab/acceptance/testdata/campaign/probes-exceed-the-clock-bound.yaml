# The clock bound counted typical datagrams, so the longer probes fenced dependents on 64 kbit/s whose clocks were within the tolerance.
name: probes-exceed-the-clock-bound
controllers: 120
max_faults: 2
slots: 80
link: {rate_kbit_s: 64, delay_ms: 5, jitter_ms: 0, loss_percent: 0, budget_per_slot: 32}
proposals: {pattern: single}
faults: [{at_slot: 4, action: clock_step, target: {ids: [60, 70, 80, 90, 100, 110]}, step_ms: 11}]
simulator: {clock_offset_ms: 1, recovery_slots: 70}
