# S6: recovery fences the sites that lead it

**Found by** the scenario `fast-links-outside-the-committee`, in about one seed of eight. All runs here are simulated.

**Symptom:** long after the faults, single sites on 64 kbit/s had queues of up to 1 s, and were unlisted and fenced.

**Cause:** each of them led a recovery attempt, and a promise with 16 votes takes 740 bytes, or 95 ms of the link.

1. A leader sent five requests before it knew that size, and five again after any short promise.
2. Otherwise it asked one acceptor per slot, so one pass over the committee took 61 slots. A request defers its receiver for only 6.
   Other acceptors therefore started attempts, whose higher ballots ended the earlier ones. The gap stayed open, and the load did not recede.

**Fix:** a leader expects long promises at first, and each short one lowers that by only a quarter. If a pass takes more than a slot, it sends the next two acceptors
in the rotation a request for no slots, which only defers them. It asks unlisted acceptors last, so that a run of dead ones does not let a slow attempt expire.

| Variant | Failed seeds of 24 |
|---|--:|
| Before | 4 |
| Deferring only when the slot's quota was used up. A slow leader's timer never reached that point | 1 |
| **Deferring at the start of each slot** | 0 |
| The same, and a leader gives up once its own acceptor has promised a higher ballot | 0 |

The last variant failed `TestRecoveryDoesNotWaitForAnAbsentAcceptorToExcludeASetpoint`: a leader can wait 8 slots for a promise, and was always replaced after 6.

**Cost:** two datagrams of 28 bytes per slot during a slow attempt. One that cannot get its quorum now delays the next by 22 slots instead of 6.

**Tests:** `TestLongPromisesOnNarrowLinksAreRequestedOneAtATimeByOneLeader`, in which 27 ballots had closed nothing in 30 s; seed 4 of the scenario.
