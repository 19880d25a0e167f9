# Four of nine acceptors drifted together. Their reads ended with the first wide frame, before a majority had refuted their clocks.
name: acceptors-that-drift-together
controllers: 9
max_faults: 4
slots: 64
seed: 260
link: {delay_ms: 1, jitter_ms: 0}
link_overrides: [{target: {random: 1}, delay_ms: 30, jitter_ms: 10}]
proposals: {pattern: single}
simulator: {clock_offset_ms: 1}
faults:
  - {at_slot: 8, offset_ms: random, action: clock_drift, target: {ids: [3, 6, 5, 8]}, duration_ms: 5298, drift_ppm: -10298}
  - {at_slot: 13, offset_ms: random, action: isolate, target: {ids: [3]}, duration_ms: 1749, every_slots: 14, until_slot: 50, direction: both}
