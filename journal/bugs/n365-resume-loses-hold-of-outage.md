# N365: `resume` lost a hold that was confirmed while the cluster was disarmed

**Fixed since.** Every change now writes a [checkpoint](../checkpoint.md). The rest describes 1fb2fd03.

- **Found by** a model tester of the policy and the operator's tools.
- **Symptom:** while the cluster was disarmed, an operator released 200,000 kW, and the relay wrote that value again. The acceptors lost their disks, and after `resume` the output was a valid 0 kW.
- **Cause:** a resume continues from the checkpoint or the applied output. A rise that was decided and not applied changed neither, and a census does not raise the floor to the hold of a restarted site.
- **Fix:** without a recent mark, or in a withheld state, an output above the newer of those two writes a checkpoint. So does a last setpoint below that of the checkpoint.
  The resumed state is withheld until a census, as after any outage, so an ended hold is not shed. The exceptions of [W1](../../docs/known-issues.md) now apply to a resume too.
- **Rejected,** by argument: taking the output of the newest history record, as a rewind does. That output is pinned, so an ended request would be shed.
  A checkpoint for every rise would add two flushes on each acceptor's disk, just when an event needs its votes.
- **Tests:** `TestResumeShedsOnlyTheStandingRequestsOfAnOutage`; repro/resume/resume_prefers_release_to_later_hold.py.
- **Cost:** one checkpoint per new maximum of the output in an outage, and per new minimum of the setpoint after it. None while the cluster is armed.
- **What is left:** an unapplied rise is still only in the votes if every controller stops within L+4 slots of the last marked slot.
