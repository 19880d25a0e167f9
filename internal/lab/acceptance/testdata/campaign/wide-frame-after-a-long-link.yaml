# A frame that was measured over links of 100 ms was kept after they had recovered, and ended each lease early.
name: wide-frame-after-a-long-link
controllers: 9
max_faults: 1
slots: 200
seed: 1
proposals: {pattern: single}
faults:
    - {at_slot: 4, action: link_change, target: {all: true}, duration_ms: 25000, link: {delay_ms: 100}}
    - {at_slot: 40, action: kill, target: {ids: [0, 7, 8]}, duration_ms: 100}
simulator: {recovery_slots: 12}
