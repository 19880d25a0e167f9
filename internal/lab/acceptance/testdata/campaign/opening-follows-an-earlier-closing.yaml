# The checker took a breaker without a meter that had reopened for a trip, after its site's restart (N1222).
name: opening-follows-an-earlier-closing
controllers: 9
max_faults: 3
slots: 100
seed: 1
link: {rate_kbit_s: 10000, delay_ms: 1, jitter_ms: 1, loss_percent: 0, budget_per_slot: 96}
feeders: {max_per_site: 16, min_kw: 10000, max_kw: 30000, load_percent: 30, unmetered_percent: 100}
proposals: {pattern: all, min_kw: 0, max_kw: 0}
faults:
  - {at_slot: 10, action: order, target: {ids: [8]}, setpoint_kw: 500000}
  # The second order arrives while the breakers are still closing.
  - {at_slot: 20, action: release, target: {ids: [8]}}
  - {at_slot: 21, action: order, target: {ids: [8]}, setpoint_kw: 500000}
  - {at_slot: 35, action: kill, target: {ids: [0, 1, 2]}, duration_ms: 7000, disk: keep}
  - {at_slot: 50, action: order, target: {ids: [8]}, setpoint_kw: 800000}
  # The three sites restart while the window is being trimmed.
  - {at_slot: 61, action: order, target: {ids: [8]}, setpoint_kw: 500000}
simulator: {clock_offset_ms: 1, fsync_ms: 1}
