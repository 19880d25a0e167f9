# D13: three open items of the journal

- **Found by** model reviews of the journal.
- **Symptom:** each jump of the clocks deleted one more segment within the retention. A kill during a stalled write made a reported slot `pending`. An output can continue one setpoint while its slot records another.
- **Cause:** a partly used segment counted like a full one. For the others, see below.
- **Fix:** a segment counts only if rounds have decided slots at both its ends. Up to as many again are kept, which is 635 by default.
- **Tests:** `TestRepeatedClockJumpsPruneNothingWithinTheRetention`.
- **Cost:** each outage across the end of a segment keeps up to two more segments.

**The stalled write is fixed for reads.** The first fix waited 0.5 s for the sync and then reported anyway. Now `/v1/slots` and `/v1/history` wait up to 4 s, and then answer 503.
`TestReadFailsWhileTheSyncOfItsDecisionStalls` fails without that. The cost is that other reads of the disk queue behind the wait, and that no export includes the slots of a stall until it ends.

| Option | Verdict |
|---|---|
| Answer `pending` until the sync | A stream or the output can already have shown the slot, so it would turn `pending` without any kill |
| 503 after 0.5 s | A disk whose every sync takes that long would never serve a recent slot |
| Hold back events too | Equipment follows them, and they are ordered. A stalled disk would make one site miss a switch |
| 503 on a failed or full disk too | Chosen later, for `/v1/slots`. Not for `/v1/history`: the failure lasts for days, and the site's record of its outputs then exists only in this process |

An acceptor with a full disk now [stores what it reports](s11-full-disks-and-bad-blocks.md). The tests are `TestAcceptorWithAFullDiskStoresTheSlotThatItReports` and `TestReadOfASlotFailsIfTheDiskCannotStoreIt`.

So a stream, the page, or the history of a controller whose disk cannot store it can still report a slot that its restart loses. After that restart, its disk equals that of a controller that was down. It says `pending` until it has fetched the slot again.

Refusing those reports too was built, and undone. The known test then passed. On 8 real processes, one run each, a site outside the committee had a full disk, and 50,000 kW were requested:

| | Kept | Attempt |
|---|---|---|
| The site's `output` event | After 0.45 s | None in 10 s, although its output had changed |
| Its `/v1/history` | 200 | 503 |

Equipment that follows the stream would shed nothing for as long as the disk is full, whereas the bug affects no equipment.

**The two setpoints are fixed where the later one cannot have been chosen.** Recovery used whichever quorum answered first. It now omits the promises that outrank an adopted copy, if the others
are a recovery quorum. Any quorum is safe in `recovery.pml`, and `BROKEN_OMITTED_PROMISE_COUNTS` splits a slot. The tests are `TestSlotRecordsTheContinuedSetpointIfAQuorumExcludesTheOther`
and `TestOnlyTheSlotWithTwoSetpointsWaitsForTheAcceptorThatCanExcludeOne`. After a power cut, that covers as many later voters as the slack.

The leader first waited 2 s for such a quorum. That timer also ran before there was any quorum, so it could be over when the later voter returned, and the test passed by its timing.
An acceptor that returned 3 s after that voter was too late in any case. The timer is gone: the slot stays `pending` while the absent acceptors could complete such a quorum, and the attempt closes the slots around it.
The cost is one slot that stays `pending` if they never return.

## The limit

In the other cases no rule is right. Seven acceptors with t=3 lose power, and five return. One of those has a vote for A. The other two return later, with votes for B in a higher ballot.

| When | This run looks like one in which | So |
|---|---|---|
| Five run | The two absent ones and one with an old disk voted for A, and A was applied | The output must continue A, or nothing is shed although at most t are down |
| All run | Two acceptors with old disks voted for B too, and one of them reported it | The slot must record B |

We looked for a part of the first row that can be told apart: A need not be continued if its votes, the absent acceptors and the old disks are no majority.
With t old disks, as promise 1 allows, that is the condition for a recovery quorum, and such a quorum already makes A final. With only K, the rule would
trade a record for restored load beyond K, and the coordinator would have to wait for more promises than a quorum. It was not built.

`chain.pml` and `TestOutputAndSlotEachKeepTheSetpointThatCanHaveBeenChosen` show the case. Both setpoints were proposed for the slot, and all controllers agree on the output and on the record.

## Reports from a failed disk

`/v1/history` now exports the outputs, and gives each decision that the disk has not stored as `pending` (`TestHistoryOfAFailedDiskHasTheOutputsAndOnlyStoredDecisions`).

Events cannot wait, or equipment that follows them would shed nothing. In one run a controller sends an event that its disk refuses, and restarts. In the other it was down.
Its disk is the same, so it answers `pending` in both until it has fetched the slot.
