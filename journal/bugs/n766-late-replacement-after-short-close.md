# N766: a gateway that fails after a short `close` was replaced late

Found by a model tester of the feeders, on real processes. The output dips to 0 for less than the breaker timeout. A gateway closes
its breakers, and fails before it reports that. Its load was missing for 14 s (measured).

**Cause:** the wait for the cyclic report that fixes [N760](n760-missed-close-doubles-shed-load.md). Until that report is due, this run and one in which
the gateway has missed the `close` give the site the same readings.

**Fix:** the site [knows which commands were read](n708-dead-gateway-blocks-order.md). It awaits no cyclic report while the last one is the `close`.

**Tests:** `TestPositionFromBeforeAClosingConfirmsNoOpening`, which has its limit of 1 s again; repro/feeders/gateway_fails_after_short_close.py.

**Cost:** none known.

Ending the wait at any read of the `close` was rejected. The reader can be a display, or a gateway that reads the `open` before it has moved the breaker, and both would shed twice.
So a gateway that also reads the `open`, and then fails, still waits: until its report is due, it equals those.

## The wait ran from the `close`

A [model-labelled review](../review-of-stated-limits.md#an-open-follows-a-short-close) found that the wait assumed a report at the end of the breaker's travel, although the last one can be 10 s older.
It now also ends 10 s and one breaker timeout after the feeder's last reading (`TestFeederIsReplacedOnceTheCyclicReportIsOverdue`). A process without any reading keeps the longer wait.

My first version subtracted the report's age from the deadline. A second `close` then shortened the wait below the cyclic period, which `TestRepeatedMissedCloseLeavesTheLoadPending` showed.

**Cost (derived):** a gateway that misses both commands, and reports less often than the documented 10 s, gets its feeder replaced earlier.

## N1161: a second short `close` did not renew the wait

- **Found by** a model tester of the feeders, on real processes. Two unread dips of a request, 7 s apart, left 80 MW off for 40 MW in 3 of 3 runs. `55b1d67d` does not have it.
- **Cause:** only a confirmed open breaker started the wait, and the first dip had ended the confirmation. The cyclic report just after the second dip was ignored as outdated, and the first wait ended before the next one.
- **Fix:** each further short `close` renews the wait. The feeder's last reading still bounds it, so a failed gateway delays no replacement. A process without any reading does not renew it.
- **Test:** `TestSecondMissedCloseRenewsTheWaitForTheCyclicReport`. The tester's script passed in 1 run.

## N1203: a dip before the first open position

- **Found by** a model tester of that fix, on real processes. One dip while the breakers opened left 80 MW off for 40 MW in 7 of 7 runs. `55b1d67d` does not have it.
- **Cause:** the first open position followed the `close` within the breaker timeout, and was ignored. The feeder had never been confirmed, so no wait had started.
- **Fix:** ignoring a position starts the wait for the cyclic report.
- **Cost:** if that breaker then fails and its gateway falls silent, it is replaced 10 s later.
- **Test:** `TestDiscardedPositionStartsTheWaitForTheCyclicReport`. The tester's script passed once with slow breakers, and once with slow polls.

## N1232: a breaker closes and opens again

- **Found by** a model tester of the fix of N1203, on real processes. One dip left 80 MW off for 40 MW in 4 of 4 runs. `55b1d67d` has it too.
- **Cause:** the breaker timeout ran from the second `open`, while the breaker was still closing.
- **Fix:** the first closed position after that `close` restarts the timeout.
- **Cost:** a breaker that then fails to open is replaced up to one timeout later.
- **Test:** `TestClosedPositionAfterAShortCloseRestartsTheBreakerTimeout`. The tester's script passed with travels of 2.5 and 0.85 s.
- **N1240:** that fix at first applied to a stuck breaker too, so repeated dips kept it from being replaced, as a further model tester showed. It now needs a breaker that was open (`TestClosedPositionOfAStuckBreakerRestartsNoTimeout`).

## N1230 and N1231 are open

The same tester showed that the ignored position of N1203 leaves the load pending until the cyclic report. The fleet view then shows it as not shed (3 of 3 runs), and others replace it if the site fails (4 of 4).
`55b1d67d` counted that position at once. **Not attempted:** doing so again would count load as shed whose gateway executes the `close` next, and then fails.
The last command that was read could separate some of these runs. `TestKnownIssueBreakerThatOpensDuringADipIsNotOff` is the expected failure.
