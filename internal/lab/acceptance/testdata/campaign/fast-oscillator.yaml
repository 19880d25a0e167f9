# A clock that ran 1% fast was noticed too late, because the age of a decision was compared with the whole broadcast's time.
name: fast-oscillator
controllers: 21
max_faults: 4
slots: 200
seed: 2
proposals: {pattern: all}
simulator: {recovery_slots: 12}
faults:
  - {at_slot: 20, action: clock_drift, target: {ids: [0,1,2,3, 20]}, duration_ms: 9000, drift_ppm: 10000}
