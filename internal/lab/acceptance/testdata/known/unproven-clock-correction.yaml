# S15: the output of controller=1 was invalid for
name: unproven-clock-correction
controllers: 5
max_faults: 2
slots: 120
link: {delay_ms: 40, loss_percent: 0}
proposals: {pattern: all}
faults:
    - {at_slot: 2, action: kill, target: {ids: [1]}, duration_ms: 500}
    - {at_slot: 3, action: clock_step, target: {ids: [1]}, duration_ms: 5000, step_ms: 30}
simulator: {recovery_slots: 12}
