# Two lost datagrams unlisted a running site.
name: losses-behind-a-satellite-delay
seed: 1
controllers: 40
max_faults: 2
slots: 480
proposals: {pattern: stages, per_slot: 2, stage_count: 4, mean_hold_slots: 10}
faults: [{at_slot: 10, action: link_change, target: {all: true}, link: {delay_ms: 400, loss_percent: 1}}]
simulator: {recovery_slots: 40}
