# One controller holds the highest proposal while relays crash. The setpoint must never dip.
name: standing
controllers: 1000
max_faults: 30
zones: 20
depth: 2
slots: 2400
seed: 16
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 2, loss_percent: 0.1, budget_per_slot: 128}
proposals: {pattern: standing, min_kw: 0, max_kw: 1000000}
faults:
  - {at_slot: 8, offset_ms: 5, action: kill, target: {role: relay, count: 1}, duration_ms: 2000, every_slots: 4}
