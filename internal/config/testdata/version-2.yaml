version: 2
cluster_id: example
max_faults: 1
policy: {confirmation_count: 2, min_hold_ms: 30000, restore_step_kw: 5000, restore_interval_ms: 10000, shadow: true}
link: {rate_kbit_s: 2048, overhead_bytes: 56}
link_classes:
  channel: {rate_kbit_s: 64, delay_ms: 9, budget_per_slot: 16}
  lte: {delay_ms: 30, jitter_ms: 25, loss_percent: 1.5}
  unused: {delay_ms: 1}
trunk_kbit_s: 10000
committee: [0, 2, 1, 3, 5]
controllers:
  - {id: 0, name: Aston, address: "10.1.0.2:12000", zone: North, sheddable_kw: 12000}
  - {id: 1, name: Aston Cross, address: "10.1.1.2:12000", zone: North, sheddable_kw: 8500}
  - {id: 2, name: Bexley, address: "10.2.0.2:12000", zone: South, sheddable_kw: 30000, proposal_cap_kw: 40000}
  - {id: 3, name: Corby, address: "10.3.0.2:12000", zone: East}
  - {id: 4, name: Derby, address: "10.4.0.2:12000", zone: West, link: channel, sheddable_kw: 1500, proposal_cap_kw: 0}
  - {id: 5, name: Epsom, address: "10.5.0.2:13000", zone: South, link: lte, sheddable_kw: 4000}
