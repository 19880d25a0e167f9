# A controller that returned from its frame's time to its own clock applied the slot that it had entered early.
seed: 6026
controllers: 5
max_faults: 1
slots: 340
link: {rate_kbit_s: 1000, delay_ms: 5, jitter_ms: 5}
proposals: {pattern: all}
simulator: {clock_offset_ms: 4, recovery_slots: 12}
faults:
  - {at_slot: 37, offset_ms: random, action: clock_drift, target: {ids: [3]}, drift_ppm: 7945, duration_ms: 3005}
  - {at_slot: 77, offset_ms: random, action: reorder, target: {ids: [3]}, reorder_percent: 58, reorder_ms: 98, duration_ms: 6515}
  - {at_slot: 59, offset_ms: random, action: clock_step, target: {ids: [3]}, step_ms: -5, duration_ms: 1621}
  - {at_slot: 95, offset_ms: random, action: clock_drift, target: {ids: [3]}, drift_ppm: 14702, duration_ms: 3114}
  - {at_slot: 31, offset_ms: random, action: clock_step, target: {ids: [3]}, step_ms: 57, duration_ms: 5898}
  - {at_slot: 90, offset_ms: random, action: reorder, target: {ids: [3]}, reorder_percent: 92, reorder_ms: 342, duration_ms: 26206}
