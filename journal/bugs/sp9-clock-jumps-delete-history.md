# SP9: repeated jumps of the clocks deleted history within its retention

- **Found by** a model tester of the documented limits.
- **Symptom:** with `retention_slots: 1024`, the fourth start with clocks further ahead made a slot of 30 s ago 410 at all sites.
- **Cause:** segments through which the cluster has not run were exempt from the retention only up to one retention's count. Recovery fills
  up to a retention after each jump, so later jumps displaced the real history.
- **Fix:** all such segments are exempt, unless the disk lacks the space for one more retention.
- **Tests:** `TestRecoveredSlotsOfRepeatedJumpsPruneHistoryOnlyWithoutSpace`; repro/clocks/clock_jumps_delete_retained_history.py.

## Options

- No limit at all: a cluster that never runs through a whole segment would fill its disk, which ends voting.
- Deleting the recovered segments first would lose nothing of value. But the pruned slots are one prefix, which `identity`, recovery and
  status 410 rely on.

**Cost,** derived from the fix and not measured: up to one retention of disk space for each jump or long stop, until the cluster has run for a retention.

Two scripts, full_disk_never_prunes.py and pruned_slots_read_pending.py, used this bug in their set-up: they jumped the clocks until the oldest segment was deleted.
They now run across the start of each segment, which counts as running through it. Their triggers and checks are unchanged.
