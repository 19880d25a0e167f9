# N246: writes overload a cluster whose budgets are all 16 (open)

- **Found by** a model developer, in simulations of many writers. 22 of 24 sites write, and there is no fault.
- **Symptom:** outputs are valid for under 99% of the time with 6 of seeds 1 to 20, and for 78% with seed 5.
- **Cause:** several senders together exceed a receiver's budget (T2), so a round fails. The later rounds of several open slots then take 94 reports and proposals per slot instead of 24, and rosters and pulls add as many.
  In seed 5, the budgets drop 12% of all datagrams for 35 slots, which keeps the next slots open too.
- **Scope:** `init` and `plan --config` refuse these budgets. With budgets of 24 or 32, or with 32 at eight sites, all 20 seeds are at least 99.9% valid.
- **Test:** `TestKnownIssueWritesOverloadTheSmallestBudget`.

## Attempts

All runs are simulated. Each row has 24 seeds, or 60 where marked.

| Rule | Valid outputs | Runs below 99% |
|---|--:|--:|
| None | 98.1% | 7 |
| 5 late marks raise the action delay, not 12 | 99.0% | 5 |
| Timeouts of acknowledgements are always 250 ms longer | 99.0% | 6 |
| Pulls wait for a quarter of the added action delay | 97.7% | 8 |
| While marks are late, only every fourth draft unlists | 97.3% | 8 |
| None, 60 seeds | 97.0% | 19 |
| Late slots lengthen the rounds from backoff level 1, 60 seeds | 99.1% | 11 |
| The same from level 2, 60 seeds | 98.9% | 15 |
| The same once the action delay has risen, 60 seeds. Kept as [N275](n275-later-rounds-sustain-an-overload.md) | 97.7% | 19 |
| None, on a later build | 98.5% | 4 |
| On that build, one coordinator passes a roster on instead of two, from backoff level 1 | 97.9% | 4 |

None ends the bug. Longer rounds from level 1 delay the recovery from crashes on a budget of 32, which `init` accepts: 6 of 24 runs were below 99%, against 2. From level 2 they undo the rule that small clusters first presume crashes.
