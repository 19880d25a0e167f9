# N623: 130 of 130 controllers are fenced
name: large-committee-on-undeclared-narrow-links
seed: 2
controllers: 130
max_faults: 60
slots: 80
proposals: {pattern: single, slot_count: 8}
link_overrides: [{target: {all: true}, rate_kbit_s: 64}]
simulator: {recovery_slots: 12}
