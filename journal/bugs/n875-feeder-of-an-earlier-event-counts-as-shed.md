# N875, N877, N870 and N876: which event an open feeder belongs to

Found by a model tester of the feeders, on real processes. Each failed in at least 3 of 3 runs.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| N875 | No new load was off for an order of 8 MW, with 8 MW shown as shed | Only a feeder that was confirmed open at the next selection counted as left open. Otherwise its next open position confirmed the new command | The end of an event marks each feeder that can be open, and the site stores that mark. Once the closing deadline has passed, only a closed position ends it |
| N877 | The same, at a site with a wrong clock | That site stays listed but applies no slot, so nothing marked the end of the event | A site that is out of service handles an output of 0 like an unlisted one |
| N870 | A repeated order was shed twice | An IEC 104 `close` counted as read before it was sent | Each command counts once the master's host has acknowledged it |
| N876 | A trip after a short order was stranded for good | A breaker could "open late" until its timeout, even after it had opened and closed | A closed position after a confirmed opening ends that timeout |

**Option:** skipping every marked feeder would shed nothing in the second event of a fleet without positions and meters. So an unconfirmed one still gets `open`.

**Cost (derived):** a breaker that closes and opens again without a report between the two is stranded, and others replace it. The read of an IEC 104 `close` is known up to
125 ms later. `open-feeders` has one more flag.

**Tests:** left_open_test.go, `TestFeederOfADisarmedSiteIsStrandedInTheNextEvent`, `TestCloseCountsAsReadOnceTheMastersHostHasIt`.

## N934: a short order that moved no breaker doubled the next one

Found by a model tester of that fix, on real processes. A display had read `open`, so the feeder could be open, and kept its expired closing deadline. The next order opened it,
and it was stranded and replaced. A selection now clears the deadline if the last position is closed and at most 10 s old, and `close` was read.

**Limit:** if a gateway opens the breaker and fails before its report, a display reads `close`, and the next order comes within those 10 s, the site gets the same inputs. That feeder then counts as shed.

**Test:** `TestShortOrderThatMovedNoBreakerStrandsNothingInTheNextEvent`.
