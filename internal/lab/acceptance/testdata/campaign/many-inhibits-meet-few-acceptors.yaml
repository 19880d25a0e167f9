# 300 sites sent their inhibits to 3 acceptors in one slot, which exceeded the budget of each (promise 5).
name: many-inhibits-meet-few-acceptors
controllers: 300
max_faults: 0
slots: 40
link: {loss_percent: 0, jitter_ms: 0, budget_per_slot: 96}
feeders: {max_per_site: 2}
proposals: {pattern: single, max_kw: 0}
faults:
  - {at_slot: 12, action: inhibit, target: {all: true}}
