# N49: a clock offset widens its own bound

Fixed. The engine was wrong, and the checker was right. All figures are simulated.

A model developer found it in campaigns on new seeds, while comparing the [stall rules](../stall-rules.md) with bdbd3e2. In scenario 7100196, valid outputs differ for about 6 ms
after repeated clock steps of 51 ms, with 20 of 80 seeds at bdbd3e2, and with 23 of 80 under the stall rules.
The 6 ms are the excess over the 46.5 ms that the checker allows: the controller changes its valid output 52.5 ms before the slot boundary.

Scenario 7200213, with many steps of 5 ms, once had valid outputs that differed for 23 ms. It had [another cause](acceptor-counts-its-clock-twice.md).

## Cause

1. Of 7 acceptors, 0 and 7 are down, and 1 and 5 are 51 ms ahead. So each frame of 4 clocks includes a wrong one. That of controller 5 spans -63 to 0 ms
   from its wall clock, and does not refute it. The process started after the step, so it sees no step either. Only the bound of 43 ms fences it.
2. Its link meter takes the offset for a delay. One-way samples of 60 ms count toward `peerChanges` in `delayEstimator.observeSample`, so one late round trip
   suffices to blame the own link. In slot 110, controller 3 is paused for 64 ms, and its echo gives a mean of 35 ms.
3. By slot 112 the roster has that slowdown, and `GetClockBound` rises from 43 to 95 ms. The same frame now verifies the clock, although 3 of the 5 running acceptors refute it.
   `serveOwnRead` counts the agreeing samples, but only to decide whether to wait for more answers.

The meter retracts the slowdown in slot 112, and the roster by slot 128. `verifier.bound` stays at 95 ms until the frame is replaced.
In each of the five other failing seeds that were traced, a stepped acceptor also measured a slowdown of its own link, and its bound rose to between 95 and 147 ms.

The simulator sets `socketWait` only for host delays, and not for the `pause` fault. A real process deducts its wait, so there the late round trip may need another cause, such as a queue.
The bug has not been shown on real processes.

## Fix

A frame also has **insets**: how far inside its two ends the offsets begin that a majority's samples do not exclude. A clock over 12 ms outside those is contested, and not verified under any bound.
Every majority includes a true clock, so the error is at most 12 ms plus the real delays of one sample. A wider bound no longer adds to that.

The insets describe the acceptors' clocks, and not the verdict on the own one. So a corrected clock is verified at once, and a reply passes them on to a controller outside the committee, in two bytes.
The link meter is unchanged: it can still blame its own link for one late round trip, which costs time.

Of the seeds 7100196 to 7100295, 30 failed before, and none now.

**Tests:** `TestWideBoundVerifiesNoClockWithoutAnAgreeingMajority`, and `clock-offset-widens-its-bound.yaml` in `TestReducedCampaignFailuresPass`.

**Cost:** if every reachable majority includes a clock that is over 12 ms plus one delay off, the true clocks are fenced too once their frames expire. Before, that took the bound, 38 ms.
They cannot tell which side the absent acceptors are on. The status names the cause.

## An attempt that repairs the scenario, but breaks a test

A frame verifies an acceptor's clock only if a majority of the committee agreed with that clock:

- Add `IsContested` to `clock.Frame`. `GetVerifiedUntil` returns `math.MinInt64` if it is set.
- In `serveOwnRead` in `clocksync/waiters.go`, set `result.frame.IsContested = len(agreeing) < s.term.Quorums.Majority` before `isFinal`.
  Delete the same comparison from `isFinal`, because `isSufficient` now implies it.

Of the seeds 7100196 to 7100216, 6 fail without it and none with it, under the same checker. The mean share of valid outputs falls from 78.21% to 78.12%. But `TestMinorityThatStartsDecadesOffVotesAndIsLiveOnceItsClocksAreSet` then fails, because a corrected clock stays fenced, so it is not in the code.

By the code, it has a cost and leaves a gap:

- An acceptor that needs a new frame stays fenced until a majority with agreeing clocks answers. The flag outlasts a correction of the wall clock, until the next read.
- `replyToDependent` passes a contested frame on without the flag. A controller outside the committee with the same offset can still widen its own bound.

## A failed attempt

Requiring a second late round trip in `observeSample` repaired the first seed, but 4 of the 21 still failed.
