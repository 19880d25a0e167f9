# gridpact cluster file. Every controller needs the same copy.
version: 1
cluster_id: BD6N6BDN2TP33OFN74EEO57BBN
max_faults: 3
depth: 3
max_excluded: 6
max_setpoint_kw: 100000000
retention_slots: 10368000
first_round_coordinators: 5
copy_decisions: true
key_file: cluster.key
link:
  rate_kbit_s: 48
  delay_ms: 5
  jitter_ms: 2
  loss_percent: 0.1
  budget_per_slot: 128
api:
  listen_host: 127.0.0.1
  tls_certificate_file: ""
  tls_key_file: ""
  token_file: ""
controllers:
  - {id: 0, name: site-0, address: '10.0.0.2:12000', zone: West}
  - {id: 1, name: site-1, address: '10.0.1.2:12000', zone: East}
  - {id: 2, name: site-2, address: '10.0.2.2:12000', zone: East}
  - {id: 3, name: site-3, address: '10.0.3.2:12000', zone: North}
  - {id: 4, name: site-4, address: '10.0.4.2:12000', zone: West}
  - {id: 5, name: site-5, address: '10.0.5.2:12000', zone: East}
  - {id: 6, name: site-6, address: '10.0.6.2:12000', zone: South}
  - {id: 7, name: site-7, address: '10.0.7.2:12000', zone: East}
  - {id: 8, name: site-8, address: '10.0.8.2:12000', zone: North}
  - {id: 9, name: site-9, address: '10.0.9.2:12000', zone: East}
  - {id: 10, name: site-10, address: '10.0.10.2:12000', zone: West}
  - {id: 11, name: site-11, address: '10.0.11.2:12000', zone: East}
  - {id: 12, name: site-12, address: '10.0.12.2:12000', zone: East}
  - {id: 13, name: site-13, address: '10.0.13.2:12000', zone: North}
  - {id: 14, name: site-14, address: '10.0.14.2:12000', zone: East}
