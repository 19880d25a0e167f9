# SP13: the open slots of a retired committee stay pending

- **Found by:** a model tester of the documented limits, on real processes.
- **Symptom:** after a long stop, a change replaces the committee and ends while thousands of slots are open. They stay `pending` once the removed sites are off.
- **Cause:** the stage `starting` ended without regard to recovery, which needs the acceptors of each slot's term.
- **Fix:** a new acceptor states that it is not ready while it lacks an earlier slot, and recovery has closed one in the last 20+4L slots.
  If the change removes an acceptor, `config apply` waits for its end, which takes at least 4 s.
- **Tests:** `TestChangeOfTheCommitteeEndsOnlyAfterRecoveryHasClosedItsSlots`, `repro/history/retired_committee_leaves_slots_pending.py`.
- **Cost:** the epoch is in force as before, but the next change waits for the recovery. At the tester's 800 slots a second, that is 7 minutes for each day of the stop, derived.
- **Not chosen:** waiting for every open slot. Those of destroyed acceptors never close, and would block all later changes.
