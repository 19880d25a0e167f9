# Each acknowledgement of a link of 100 ms came after the draft and before the timeout, so the roster never recorded the link, and the clock stayed unverified.
name: acknowledgements-after-every-draft
controllers: 9
max_faults: 1
slots: 24
seed: 1
link: {delay_ms: 10}
link_overrides:
    - {target: {ids: [3]}, declared: true, rate_kbit_s: 128}
    - {target: {ids: [0, 7]}, delay_ms: 100}
proposals: {pattern: single}
simulator: {recovery_slots: 12}
