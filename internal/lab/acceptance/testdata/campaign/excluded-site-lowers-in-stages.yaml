# promise 2, slot 128: too much load is shed: the output is 1000000 kW, expected at most 750000 kW (N1082)
name: excluded-site-lowers-in-stages
controllers: 4
max_faults: 1
zones: 2
slots: 200
seed: 10
link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25, loss_percent: 1}
proposals: {pattern: stages, per_slot: 1, min_kw: 0, max_kw: 1000000, stage_count: 5, mean_hold_slots: 3, slot_count: 177}
faults:
    - {at_slot: 20, offset_ms: random, action: isolate, target: {role: acceptor, count: 1}, duration_ms: 3587, direction: in, every_slots: 30, until_slot: 150}
