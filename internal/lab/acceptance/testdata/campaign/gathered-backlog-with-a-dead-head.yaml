# Each slot promised just before the votes of the previous one, so none was timely.
name: gathered-backlog-with-a-dead-head
controllers: 3
max_faults: 1
slots: 160
seed: 1
link: {loss_percent: 0}
link_overrides:
    - {target: {ids: [1]}, declared: true, delay_ms: 100}
faults:
    - {at_slot: 7, action: kill, target: {ids: [0]}}
