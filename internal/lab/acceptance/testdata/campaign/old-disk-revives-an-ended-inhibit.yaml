# G7: an old disk revived an ended inhibit, which had been set before the read of the register.
name: old-disk-revives-an-ended-inhibit
controllers: 5
max_faults: 1
slots: 160
feeders: {max_per_site: 1}
proposals: {pattern: single, max_kw: 0}
faults:
  # The inhibit is set, and the disk is copied, before the site has read the register.
  - {at_slot: 2, action: isolate, target: {ids: [4]}, duration_ms: 4000}
  - {at_slot: 4, action: kill, target: {ids: [4]}, duration_ms: 100, disk: empty}
  - {at_slot: 8, action: inhibit, target: {ids: [4]}, duration_ms: 8000}
  - {at_slot: 12, action: snapshot, target: {ids: [4]}}
  - {at_slot: 60, action: order, target: {ids: [0]}, setpoint_kw: 100000}
  - {at_slot: 80, action: kill, target: {ids: [4]}, duration_ms: 100, disk: old}
  - {at_slot: 100, action: release, target: {ids: [0]}}
