# A step between a controller's start and its first frame went unnoticed, and the frame of a long link cannot refute it.
controllers: 9
max_faults: 3
slots: 80
seed: 1
link: {delay_ms: 30, jitter_ms: 10}
proposals: {pattern: all}
faults:
    - {at_slot: 20, action: kill, target: {ids: [5]}, duration_ms: 100}
    - {at_slot: 20, offset_ms: 150, action: clock_step, target: {ids: [5]}, duration_ms: 8000, step_ms: -38}
simulator: {recovery_slots: 12}
