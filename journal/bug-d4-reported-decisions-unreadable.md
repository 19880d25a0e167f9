# D4: a power cut left reported decisions at no running controller

- **Found by** the fault campaign, and a model tester who reproduced the journal's open items.
- **Symptom:** with at most t staying down, 1 to 11 of 32 reported decisions read `pending` everywhere.
- **Cause:** histories were synced every 30 s, and votes alone prove a decision only to a majority plus t. One vote of a higher ballot also reset the count of equal votes.
- **Fix:** the API syncs the history before it reports a decision. An acceptor logs each decision with its next vote, and a new setpoint at once. Recovery counts votes per ballot, and one copy of a decision closes its slot.
- **Tests:** `TestReportedDecisionSurvivesAPowerCutOfItsReporter`, `TestDecisionsSurviveAPowerCutAfterWhichMaxFaultsStayDown`, `TestHigherBallotDoesNotHideAChosenValue`; repro/known/reported_decisions_unreadable.py, repro/known/decided_vote_hides_decision.py.
- **Cost:** by construction, 64 more bytes per vote, a second flush on acceptors when the setpoint changes, and up to one flush per slot on a controller that is read. The wear was not measured again.

| Option | Verdict |
|---|---|
| Sync every slot on every controller | Nine times the flushes on controllers that nobody reads, and the event loop would wait for flash storage |
| Only log with the next vote | Tried: the script still lost 1 of 32, the last slot |
| Also sync for a reader | **Chosen.** 0 of 32. Seed 9500920 still failed in the simulator, where the reporter stays down |
| Also sync a new setpoint at the acceptors | **Chosen.** That seed passes. Doing so in every slot would double their wear |
| Report only once t+1 disks have logged the decision | A third round in each slot, against the bound of f+2 |

So one case remains: the last slot before a cut, if all its reporters stay down and fewer than a majority of its votes can be read. It is `pending`, never different, and returns with them.
With 20 other seeds, the scenarios of 9500920 and 9501423 each fail 5 times on bdbd3e2, and now never.

`TestKnownIssueLastSlotBeforeAPowerCutIsPendingWithoutItsReporters` shows that case. No rule for recovery closes it. Of seven acceptors with t=3, two stay down. Three of the others show a vote for A, and two show none:

1. The absent ones voted for A too, and reported it.
2. The absent ones chose and reported B in a later round, with the two that show no vote, whose disks are old.

Only the last option above, a further round before each report, would avoid the wait. It was not attempted.

The status gave no reason for such slots while the cluster was armed. It now has `pending_reason`, with the recovery quorum: `TestStatusExplainsPendingSlotsUntilTheyAreClosed`.
