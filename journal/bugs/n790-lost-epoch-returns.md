# N790 to N792: a returning site brought a lost epoch into a resumed cluster

- **Found by** a model tester of the operator's tools.
- **Symptom:** after `resume` without one site, that site returned with the epochs that the others had lost. The cluster adopted them, which undid a confirmed change and gave a valid 0 kW
  under an order (N790). With a lost committee under a reused number, all others stopped deciding until their restart (N791). With one lost epoch, every change was abandoned (N792).
- **Cause:** every controller believed any higher epoch or term. After a loss of data, the numbers do not order the configurations.
- **Fix:** the slots order them: an epoch is lost if a lower one was in force after it. Replies state the newest slot of their epoch; the checkpoint keeps that across a restart.
  Both sides apply the rule, so the cluster ignores the site, and the site falls silent and names the remedy. See [lost epochs](../../docs/protocol/configuration-epochs.md#lost-epochs).
- **Siblings,** found by the new test: a site with a lost term passed on the cluster's epoch together with that term. A sealed acceptor made the cluster choose its lost successor.
  A fetch by number could commit another configuration than the stated one.
- **Gap,** found by a model tester of this fix: once the cluster's number had passed the lost one, the site went live, and reported the lost epoch as history
  (repro/resume/returning_site_keeps_lost_epoch.py). Each record of an online change now has the hash of its predecessor. Across missed epochs, the site is live until its background fetch reaches that one.
- **Option:** the site could discard the epoch by itself. Its votes, seal and checkpoint also belong to that epoch, and its disk is the only record of the lost change, so an operator decides.
- **Tests:** `TestReturningControllerBringsNoLostEpochIntoForce`; in repro/resume, returning_site_reverts_confirmed_change.py, returning_site_stops_resumed_cluster.py and returning_site_blocks_changes.py.
  The tester's last script waited for a valid output at the returning site, which was part of the bug. It now accepts the remedy in the status too.
- **Cost,** derived: a few bytes in those replies. A later term takes one more round trip to learn. Each site with a lost epoch needs an empty data directory, also if restored acceptors have continued without a command (SP2).

If a sealed acceptor returns just as all others restart, before any successor was accepted or any other change was made, its change completes. Nothing tells that seal from one of a change in progress, and no confirmed change is undone.

## Offline changes, and advice at healthy sites

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| By reading: after an offline change, a returning site listed a lost epoch in `config log` | Such a record names its predecessor in another field, which the check ignored | One function reads both fields | `TestOfflineEpochIsCheckedAgainstItsPredecessor` |
| The same, if the record was installed in that site's directory | The installation compared only offline predecessors | It refuses the directory, and names the remedy | `TestInstallRefusesADirectoryWithAnotherOnlinePredecessor` |
| A model tester saw healthy sites briefly advise emptying their own directories. Simulated: 8 cases of the test | Three contradictions in a row sufficed, and one site with a lost epoch gave all three while the others restarted | They must come from most acceptors | `TestReturningControllerBringsNoLostEpochIntoForce` now checks the others' status throughout |

The confirmed slots cannot decide that dispute: decisions name only the number, so they confirm the lost epoch too.
**Cost,** derived: with a large committee, a site with a lost epoch of the same number names the remedy later.

`TestKnownIssueSiteWithALostEpochStaysFenced` is the expected failure for the site that waits for an empty directory.
