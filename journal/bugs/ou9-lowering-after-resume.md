# OU9: after `resume`, a client's 0 kW restores nothing

- **Found by:** a model review of the tests. `recovered_state_becomes_permanent_order.py` had been given a `release --absent`, which is removed again.
- **Cause:** a checkpoint ignored the bounds up to the floor. So a recovered state gave every site a bound without an end, for every source.
- **Fix:** each change of a bound writes a checkpoint, with expiries rounded up to 32 s. The recovered state keeps those bounds, and adds a step without a source for every site.
  A site inherits that step only as far as its own checkpoint has a bound, or whole if it has none of this format.
- **Wrong guess:** that the recovered bounds suffice if the output is equal. `TestResumeFromARunningSiteKeepsAHoldThatItHasMissed` showed that the only survivor can have missed a lower hold.
- **Rejected:** the site's own checkpoint alone. An old disk could then lose a hold that the recovered state has.
- **Cost:** a checkpoint sync at each rise of any bound, and one in 32 s for a renewed hold. A timed hold can last up to 96 s longer after a resume (`TestKnownIssueTimedHoldOutlastsItsExpiryAfterAResume`).
- **What remains:** a site without its disk, or an absent one, can have confirmed a hold that no survivor saw. The survivors are equal with and without it, so its bound stays until its sources write, or until `release --absent`.
- **Tests:** `TestResumeKeepsTheOwnerAndTheExpiryOfEachHold`, `TestResumeFromAnOlderStateKeepsALaterHold`; `repro/commands/lowering_after_resume_restores_nothing.py`.

## N1026: the same after a start from backups

A model tester of the core showed on real processes that an absent, idle site also gets that bound if restored acceptors continue from another site's checkpoint without `resume`.
The two runs under "What remains" cover it: that checkpoint can precede a confirmed hold too. The documents had named only `resume`, and now name both.
The first wording also promised that a site then inherits its disk's holds after any start from backups. Two model testers refuted that (N1162, N1200): acceptors that continue from their own backups lose them, which is SP2.
