# T1: decided in round 3
name: corrected-clocks-without-a-majority
controllers: 7
max_faults: 2
slots: 160
seed: 3
link: {delay_ms: 10, loss_percent: 0}
proposals: {pattern: single, slot_count: 8}
faults:
    - {at_slot: 4, action: kill, target: {ids: [3]}}
    - {at_slot: 20, action: clock_drift, target: {ids: [2, 4, 5]}, duration_ms: 6800, drift_ppm: 10800}
simulator: {recovery_slots: 12}
