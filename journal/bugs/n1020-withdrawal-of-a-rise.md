# N1020 to N1024: holes in the withdrawal of an unapplied rise

Found by a model tester of the core, on real processes. Each is a hole in the [fix of OU6](ou6-ended-request-is-shed.md#a-policy-latches-a-rise-from-the-start-of-an-outage),
and needs a request in the first slots of an outage that ends before the repair.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| N1020 | The request was shed for a moment, without a policy | A site that had missed the end of an earlier event with the same value stated that it showed the rise | An output from more than L+8 slots before the suspension is no evidence |
| N1021 | A released value was shed again, and latched | The same site's output counted as the highest that was applied | The same |
| N1023 | The rise was latched if its request expired, or ended without a quorum | The check began only once a decision had the end, and not in the first slot of the suspension | Without a mark, the floor counts as unknown. The check begins in that first slot |

- **Wrong guess:** that omitting old outputs is safe by itself. After two outages in a row no site has a recent one, and the output would fall to 0 kW under a minimum hold.
  So a coordinator withdraws a rise only if its own output is recent.
- **Rejected:** stating the slot of each output, so that the census has the newest one. That is exact, but changes the wire format.
- **Cost:** under a restoration policy, a rise that stands but is not offered waits for the first census after the repair. If no site has a recent output, the rise is kept. Both are derived.
- **What remains, as OU6:** the output of a site that missed a fall within those L+8 slots still counts.
- **Tests:** `stage/requests/suspended_rise_test.go`; `stale_site_*` and `expired_rise_is_latched` in repro.
- **Changed tests:** the two lockstep models now record the slot of an unchanged output, as the product does. `TestRiseJustBeforeAStallKeepsItsSteps` observed a site
  that had applied the rise but was in no census. A member now shows it, and the expected outputs are the same.

## N1022 is open

With `order_mode: add`, a withdrawn rise leaves an order shed twice: 40,000 kW for an order of 20,000. The latch excludes the order, and is set to an output that includes it.

**Failed attempt:** lowering the latch by the amount of the rise, unless a command is recent. A second model tester broke it three times on real processes, and it is undone.

| ID | Trigger | Result |
|---|---|---|
| N1100 | A stall has cleared the slot of the last command | The rise of an order was subtracted from the latch, so that order was never shed. Keeping the slot longer repaired that |
| N1101 | The maximum limits the output's rise, but not the latch's | The order still counted twice. Subtracting the order too repaired that |
| N1104 | An order from a suspended slot raises the output seconds later, just before a second outage | As N1100. The slot of a command cannot tell whether a shown output includes it |

Shedding too little is worse than the bug. The exact fix is that of N1024.
**Tests:** `TestKnownIssueWithdrawnRiseCountsAnAdditiveOrderTwice` and `repro/policy/withdrawn_rise_doubles_additive_order.py` are expected failures. The tests of N1100 guard against the attempt.

## N1024 is open

A withdrawn rise still cancels a release whose steps are in progress, so the load stays shed until another command or a new minimum hold. The state does not keep the latch from before the rise.

**Failed attempt:** clearing the latch if a step has been taken. That passes `TestKnownIssueWithdrawnRiseCancelsARelease`, but also restores a rise that sites have applied
after that step, without a command (`TestWithdrawnRiseKeepsTheLatchOfAnAppliedOne`). Keeping the earlier latch and timer in the state would separate the two. It needs a new wire and disk format, and is untried.
`repro/policy/withdrawn_rise_cancels_release.py` shows the bug on real processes.
