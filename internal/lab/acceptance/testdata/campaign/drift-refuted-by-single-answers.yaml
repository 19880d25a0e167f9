# An acceptor that single answers had fenced emitted no event.
seed: 2555
controllers: 5
max_faults: 2
slots: 340
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 0}
proposals: {pattern: all}
simulator: {clock_offset_ms: 0, recovery_slots: 12}
faults:
  - {at_slot: 78, offset_ms: random, action: clock_drift, target: {ids: [4]}, drift_ppm: 8911, duration_ms: 2490}
  - {at_slot: 10, offset_ms: random, action: clock_drift, target: {ids: [2, 4]}, drift_ppm: -1856, duration_ms: 9701}
  - {at_slot: 58, offset_ms: random, action: clock_step, target: {ids: [2]}, step_ms: -80394623, duration_ms: 23026}
  - {at_slot: 4, offset_ms: random, action: clock_drift, target: {ids: [4, 2]}, drift_ppm: -6095, duration_ms: 7861}
  - {at_slot: 83, offset_ms: random, action: kill, target: {ids: [2, 4]}, duration_ms: 134}
  - {at_slot: 82, offset_ms: random, action: kill, target: {ids: [4, 2]}, duration_ms: 19}
