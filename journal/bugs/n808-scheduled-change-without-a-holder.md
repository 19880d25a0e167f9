# N808: a scheduled change never ends once its only holder is lost (open)

- **Found by** a model tester of `resume`, on real processes: 9 of 9 runs, and 3 of 3 at 55b1d67d.
- **Symptom:** as in [N807](n807-overdue-epoch-counts-as-lost.md), but the survivor loses its disk too, directly after `resume`. The stage stays `scheduled`, and every change gets 409.
- **Cause,** by reading: `concludeScheduledRound` has no exit without the configuration. No fix was tried.
- **Test:** repro/resume/lost_scheduled_change_blocks_changes.py, an expected failure.
