# The roster became faster while offers were under way, and round 1 ended before they arrived.
name: faster-schedule-in-a-slot
controllers: 5
max_faults: 2
slots: 100
seed: 1
link: {loss_percent: 0, rate_kbit_s: 512}
proposals: {pattern: single}
faults:
    - {at_slot: 0, action: link_change, target: {ids: [0, 2, 3]}, duration_ms: 12000, link: {rate_kbit_s: 64}}
    - {at_slot: 0, action: link_change, target: {ids: [0]}, duration_ms: 12000, link: {delay_ms: 100}}
