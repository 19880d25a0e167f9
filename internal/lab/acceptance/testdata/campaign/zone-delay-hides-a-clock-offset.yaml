# A process starts with a clock that is 34 ms behind. The delay between the zones hides that offset, and the checker must allow for it.
name: zone-delay-hides-a-clock-offset
controllers: 7
max_faults: 1
zones: 3
slots: 100
seed: 1
link: {rate_kbit_s: 512, delay_ms: 0, jitter_ms: 0, loss_percent: 0}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000}
faults:
    - {at_slot: 0, action: link_change, target: {zone: 2}, link: {zone_delay_ms: 30}}
    - {at_slot: 32, action: kill, target: {all: true}, duration_ms: 1535, disk: keep}
    - {at_slot: 36, action: clock_step, target: {ids: [5]}, duration_ms: 14000, step_ms: -34}
