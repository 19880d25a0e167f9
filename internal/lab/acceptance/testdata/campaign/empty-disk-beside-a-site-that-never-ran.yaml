# A change would make an acceptor of a site that has never run, before another acceptor loses its disk.
name: empty-disk-beside-a-site-that-never-ran
controllers: 4
max_faults: 1
zones: 1
slots: 160
seed: 1
proposals: {pattern: single}
faults:
    - {at_slot: 100, action: kill, target: {ids: [1]}, duration_ms: 2000, disk: empty}
changes:
    - {at_slot: 4, add: 1, start_slot: 104}
    - {at_slot: 40, origin: 2, replace_acceptors: {ids: [0]}}
simulator: {recovery_slots: 12}
