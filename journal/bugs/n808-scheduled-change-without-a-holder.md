# N808: a scheduled change never ended once its only holder was lost

- **Found by** a model tester of `resume`, on real processes: 9 of 9 runs, and 3 of 3 at 55b1d67d.
- **Symptom:** as in [N807](n807-overdue-epoch-counts-as-lost.md), but the survivor lost its disk too, directly after `resume`. The stage stayed `scheduled`, and every change got 409.
- **Cause:** that stage had no exit without the configuration.
- **Sibling,** found by the new test: in the stage `sealing`, the resumed acceptors sealed themselves for the lost configuration, and then decided nothing more.
- **Fix:** a leader without a seal needs the configuration. Both stages [are abandoned](../../docs/protocol/committee-change.md#a-lost-configuration) if nobody has served it for 10 s.
  Each controller then forgets the choice, because the next change has the same number. No client was told that the change is in force.
- **Not chosen:** the 30 s of an [unavailable epoch](av5-only-holder-stops.md). That timeout runs in a stall, and here every running site acknowledges, so a holder shows at once.
- **Tests:** `TestChangeOfTheCommitteeEndsOnceItsLastHolderIsLost`, repro/resume/lost_scheduled_change_blocks_changes.py.
- **Cost:** a holder that is absent for those 10 s needs an empty data directory if it has committed the change, as after any lost epoch.
