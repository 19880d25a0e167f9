# S21: late service after a restart in a change, and pauses that are counted out

**Found by** model reviews of the journal. Both cases are now reproduced in the simulator.

## A restart while the committee is sealed

- **Symptom:** 100 controllers with t=30 all restart while the start slot is being chosen. Service returns 2.4 to 3.7 s after their start, and 2 s are promised.
- **Cause:** a restarted acceptor with a seal votes only once it has the choice. The leader sent the 180 requests for that as background traffic, 16 to 32 per slot, although the rounds were idle.
- **Fix:** in a stall, the requests take the budget of the rounds, from the slot's start.
- **Test:** `TestServiceReturnsInTimeAfterARestartOfASealedCommittee`.
- **Cost:** the same datagrams, in fewer slots.

| Outage | Before, s | After, s |
|---|---|---|
| 2 s, at four instants | 2.7 to 2.8 | 1.4 to 1.7 |
| 10 s, before a start slot is accepted | 2.4 to 2.7 | 1.5 to 1.7 |
| 10 s, across an accepted start slot | 3.7 | **2.8 to 2.9** |

The last case remains (`TestKnownIssueServiceIsLateAfterARestartAcrossTheAcceptedStartSlot`). The accepted slot may have been chosen, so the leader must choose it again, and the new committee
must then read the state from the old one. A restart with that read alone takes 1.7 s, and the leader's requests exceed the budget of one slot.

A second attempt shortened each stage, and was not kept, because no variant met the limit. The stages follow each other: 2 slots for the horizon read, 3 for the choice,
3 until the scheduled configuration has spread, 3 for the handover, and one for the rounds. These are two simulated instants of the outage:

| Change, each added to the one before | Service, s |
|---|---|
| None | 2.94, 2.94 |
| The leader takes seven eighths of its budget | 2.70, 2.70 |
| Downloads start at once, and the handover at the slot's start, at twice the rate | 2.45, 2.71 |
| Each receiver of the choice downloads from its sender | 2.45, 2.71 |

A third attempt gave the leader its whole budget, in the class of the current slot. With the outage in slot 20, 4 of 24 simulated seeds were late before and after, at 2.7 s at worst.
In a traced one, the choice took 4 slots, and the download and the new committee's reads of clocks and state took 4 more.

## A pause of 300 ms

A relay crashes after it has sent the decision, so its children's acknowledgements are lost. If all of them pause just before the certifiers poll them, they are counted out: at 5 of 26 offsets of the pause.
The certifiers see the same as if the relay and its children had died before the slot, so their timeouts count from the decision.

Counting those timeouts from the first poll was tried, and no offset failed. But the loss of a zone then delayed the action to 750 ms, and `TestMassFailureIsCountedOutAndTheSurvivorsActTogether` allows 550.
So the rule stays, with the exception that docs/guarantees.md states. `TestKnownIssuePausedChildrenOfACrashedRelayAreCountedOut` shows it.

The [other suspected case](../timeout-certificate.md), one child that pauses between its pull and its bypass, showed at none of 52 offsets.
