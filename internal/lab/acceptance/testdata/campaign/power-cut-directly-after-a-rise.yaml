# Without the boot check, all sites take their output from before the applied rise for known, and load is restored without a release.
name: power-cut-directly-after-a-rise
controllers: 5
max_faults: 1
slots: 100
link: {loss_percent: 0}
policy: {restore_only_on_release: true}
proposals: {pattern: emergency, per_slot: 1, min_kw: 50000, max_kw: 60000, slot_count: 2, active_slots: 2, gap_slots: 50, repeat_slots: 1}
simulator: {recovery_slots: 12}
faults:
    - {at_slot: 51, offset_ms: 2, action: power_loss, target: {all: true}, duration_ms: 3000}
