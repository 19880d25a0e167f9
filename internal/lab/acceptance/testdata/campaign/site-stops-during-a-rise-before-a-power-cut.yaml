# Site 4 stops after the first slot of a rise, which the others then apply. Its older output must not override their lost ones.
name: site-stops-during-a-rise-before-a-power-cut
controllers: 5
max_faults: 1
slots: 100
seed: 2
link: {loss_percent: 0}
policy: {restore_only_on_release: true}
proposals: {pattern: emergency, per_slot: 1, min_kw: 50000, max_kw: 60000, slot_count: 2, active_slots: 2, gap_slots: 50, repeat_slots: 1}
simulator: {recovery_slots: 12}
faults:
    - {at_slot: 49, action: isolate, target: {ids: [4]}, duration_ms: 2000}
    - {at_slot: 48, action: shutdown, target: {ids: [4]}, duration_ms: 3000}
    - {at_slot: 51, offset_ms: 2, action: power_loss, target: {ids: [0, 1, 2, 3]}, duration_ms: 3000}
