# N275: later rounds sustained the overload of a small cluster

- **Found by** the campaign, seed 81001416: 8 sites on 64 kbit/s, which all keep writing. All runs here are simulated.
- **Symptom:** the action delay stayed at 15 slots, and up to 5 sites were fenced at the end.
- **Cause:** a small cluster blames the first late slots on crashes, and keeps its rounds short. Under an overload, each late slot then ran further rounds: the reports doubled, and the links stayed full.
- **Fix:** under tight budgets, late slots lengthen the rounds once congestion has raised the action delay. The roster states that, so all controllers agree on it.
- **Measured:** of 40 seeds, 1 does not recover, against 9, and outputs are valid for 98% of the time, against 91%. The original seed is 98% valid instead of 74%, but one site is still disarmed for a slot at its end.
  With a `confirmation_count` of 8, outputs are valid for 86% of the time, against 57%.
- **Not chosen:** the same [without that condition](n246-writes-overload-a-budget-of-16.md#attempts).
- **Cost:** while the action delay is raised, a round with crashed coordinators can last up to 500 ms longer.
- **Test:** `TestLateSlotsStretchRoundsUnderTightBudgetsOnceCongestionHasRaisedTheActionDelay`.

## N276: queues widen the clock frames (open)

While the links are full, every probe waits in a queue. After 90 s without a fast round trip, a site is fenced until it gets one. Seed 81004516 showed that too.
With 8 sites that all write on 64 kbit/s under a `confirmation_count` of 8, 5 of 20 runs end with an unverified clock, against 10 before the fix.

**Attempt:** the clock bound grew by an eighth of the added action delay, from 133 to about 380 ms. No run then ended with an unverified clock, but 8 of 20 still did not recover, against 13.
A probe that waits 200 ms in one direction cannot be told from a clock that is 100 ms off, so that bound would accept such clocks. Ten runs with a clock that started 150 ms ahead showed no wrong output, which does not exclude one. Waiting is the safer error, so it was not kept.

`TestKnownIssueQueuesExceedTheClockBound` is expected to fail.
