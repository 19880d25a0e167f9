# OU6 and N582: an ended request is shed later

- **Found by:** model testers of the documented limits and of the clients, on real processes.

## A census raises the floor

- **Symptom:** a request stood for one slot, in which its offer was lost. The output rose eight slots later.
- **Cause:** a census also serves holds whose offers were lost, but applies an action delay after its anchor.
- **Fix:** a site does not state a hold as standing once it has accepted a lower write. If it has already stated it, its offers carry a retraction
  until a decision has one, and no earlier census raises the floor. An expired hold raises nothing either.
- **Rejected:** ignoring the census after any lowering. Continuous writes elsewhere would starve a site whose offers are lost.
- **Cost:** a flag in the offer, and up to 3 bytes in the state for some slots. Another site's request whose offers are all lost can act up to an action delay later.
- **Limit:** if all offers after the write are lost too, the coordinators receive the same as if the request still stood, and must shed.
- **Tests:** `stage/requests/ended_request_test.go`, `repro/holds/ended_request_raises_output.py` and `ended_request_raises_output_in_acknowledged_slot.py`.

## A stalled controller applies an order that has ended

- **Cause:** it applied each marked slot as it read the waiting datagrams.
- **Fix:** it reads them first, and skips a change that a slot from the stall has reversed.
- **Wrong guess:** that reading them first suffices. The controller was counted out, and can lack the later slot's mark.
- **Test:** `TestBacklogOfAStallAppliesNoOrderThatHasEnded`.

## A policy latches a rise from the start of an outage

- **Symptom:** a request of 500 ms in an outage's third slot was applied by no site. After the repair, its 80,000 kW were shed for the whole minimum hold.
- **Cause:** the output rises in an outage's first L+4 slots, and a decided output was never undone.
- **Fix:** once the demand of a suspended state has ended, sites withhold it, and state their highest output. A census of all members withdraws what none has shown.
  Its anchor must be so late that no site can still apply an earlier slot, and the wait for returning sites ends after 2L+10 slots.
- **Rejected:** letting each site decide from the slot's own certificate. Two certificates of one slot can count different sites, so one site would apply a rise that the coordinators withdraw.
- **Cost:** if no site shows the rise, the cluster is armed only after that census, or the wait. A new request below the rise waits too.
- **Limit:** an absent or restarted site can have applied the rise ([proof](../limits-of-holds.md#n105-a-rise-at-the-start-of-an-outage)), so it is then kept.
  [N1020 to N1024](n1020-withdrawal-of-a-rise.md) are later finds in this rule.
- **Tests:** `TestPolicyKeepsASuspendedRiseOnlyIfASiteCanHaveAppliedIt`, `repro/holds/ended_request_of_early_outage_is_latched.py`.

### Failed attempts for absent and restarted sites

Each withdraws the rise in `TestKnownIssueEndedRiseIsShedIfASiteIsAbsentOrHasRestarted`, and each restores load that equipment has shed under a minimum hold.
The runs are simulated: `applied-rise-is-forgotten.yaml`, in which only site 3 applies a rise, with another last fault and 20 seeds. None fails without the attempt.

| Attempt | Site 3 | Runs with too little load |
|---|---|--:|
| Withdraw the rise at the deadline, if no present site has shown it | Stays down for 15 s | 15 of 20 |
| Believe a restarted site's stored output unless it is outdated | Restarts after 2.5 s with an old disk | 15 of 20 |

Two kinds of evidence would separate some of these runs, and are untried. A journal can show that its process ran past the last time at which it could apply the rise.
And if over `max_excluded` sites state that they acknowledged none of those slots, no certificate exists.
