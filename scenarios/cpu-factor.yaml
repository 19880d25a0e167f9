# Measures a processor: the cores of `gridpact run`, divided by those of `gridpact sim`, are its cpu_factor.
name: cpu-factor
controllers: 7
max_faults: 1
zones: 3
slots: 60
simulator: {cpu_factor: 1}
proposals: {pattern: zipf, per_slot: 1, zipf_exponent: 1.2, min_kw: 0, max_kw: 1000000}
