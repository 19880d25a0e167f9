# N273: the campaign required a change whose new acceptor never ran

- **Found by** the campaign, seed 9604402. One of 30,000 other generated scenarios has the same combination.
- **Symptom:** "change 0 is not in force". Each attempt was abandoned in its check, on 8 of 8 seeds. Outputs were valid.
- **Cause:** an error of the generator. It may kill a site for good that a later change removes. Here an earlier change adds that site as an acceptor, and it never started.
  The [guarantees](../../docs/guarantees.md) require such a site to run, because it would otherwise [count as a lost disk](s13-change-never-in-force.md#new-acceptors-without-a-vote-log), and the refusal names it. Without its faults, the scenario passes; with that kill alone, it fails.
- **Fix:** the generator picks no such site for that kill. The controllers and the recovery check are unchanged.
- **Test:** `TestNoAddedAcceptorIsKilledBeforeItsChange`.

## An acceptor that the change keeps

Seeds 86002198 and 87000385, with `--max-controllers 16`, permanently killed an existing member of a new committee that also had `max_faults` added sites. Those count as absent until the change,
so the cluster correctly refused it, and named the acceptors. The campaign no longer kills such a member: `TestPermanentKillLeavesEnoughAcceptorsForEachChange`. The recovery check is unchanged.
