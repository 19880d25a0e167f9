# After a change of the committee, acceptors dropped the answers to their clock checks, so a drifting one stayed verified.
name: drift-after-a-committee-change
controllers: 12
max_faults: 2
slots: 120
seed: 1
link: {delay_ms: 1, jitter_ms: 2}
proposals: {pattern: single}
changes:
  - {at_slot: 8, replace_acceptors: {role: acceptor, count: 1}}
faults:
  - {at_slot: 56, offset_ms: random, action: clock_drift, target: {role: acceptor, count: 2}, duration_ms: 9000, drift_ppm: -9000}
