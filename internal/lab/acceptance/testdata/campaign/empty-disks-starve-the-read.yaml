# Repeated probes of the 15 empty disks kept the read from reaching the whole committee.
controllers: 31
max_faults: 15
slots: 240
seed: 2492
proposals: {pattern: all}
simulator: {recovery_slots: 12}
faults:
- {at_slot: 62, offset_ms: 20, action: kill, target: {all: true}, duration_ms: 8000}
- {at_slot: 40, offset_ms: 24, action: power_loss, target: {all: true}, duration_ms: 13000}
- {at_slot: 41, offset_ms: random, action: kill, target: {ids: [27, 2, 12, 11, 24, 7, 26, 23, 29, 14, 25, 30, 1, 19, 18]}, duration_ms: 300, disk: empty}
- {at_slot: 41, action: kill, target: {ids: [6, 17, 9, 16, 12, 3, 18, 28, 20, 14, 23, 8, 15, 7, 5]}, duration_ms: 17000}
- {at_slot: 74, offset_ms: random, action: power_loss, target: {all: true}, duration_ms: 1200}
- {at_slot: 75, offset_ms: random, action: kill, target: {ids: [27, 1, 18, 2, 29, 25, 24, 12, 23, 11, 7, 30]}, duration_ms: 700, disk: empty}
- {at_slot: 75, action: kill, target: {ids: [16, 26, 20, 4, 12, 24, 21, 13, 25, 3, 6, 17, 19, 8, 7]}, duration_ms: 5200}
- {at_slot: 40, offset_ms: random, action: torn_write, target: {all: true}, duration_ms: 3000}
- {at_slot: 41, offset_ms: random, action: kill, target: {ids: [19]}, duration_ms: 2500, disk: old}
- {at_slot: 41, action: kill, target: {ids: [28, 7, 10, 18, 6, 12, 2, 29, 24, 4, 15, 0, 5, 30, 17]}, duration_ms: 7000}
- {at_slot: 4, offset_ms: random, action: kill, target: {all: true}, duration_ms: 3000}
- {at_slot: 5, offset_ms: random, action: kill, target: {ids: [1, 19, 2, 26, 7, 24, 30, 23, 12, 27, 18, 14, 11, 29, 25]}, duration_ms: 2500, disk: empty}
- {at_slot: 5, action: kill, target: {ids: [15, 29, 28, 10, 16, 14, 23, 3, 1, 12, 4, 7, 17, 27, 25]}, duration_ms: 7000}
- {at_slot: 94, offset_ms: 30, action: isolate, target: {random: 16}, duration_ms: 8000}
- {at_slot: 102, offset_ms: random, action: kill, target: {ids: [19]}, duration_ms: 10, disk: old}
- {at_slot: 54, offset_ms: 20, action: kill, target: {all: true}, duration_ms: 1200}
- {at_slot: 55, offset_ms: random, action: kill, target: {ids: [19]}, duration_ms: 700, disk: old}
- {at_slot: 39, offset_ms: random, action: partition, target: {random: 4}, duration_ms: 10}
- {at_slot: 105, offset_ms: 32, action: isolate, target: {random: 16}, duration_ms: 3000}
