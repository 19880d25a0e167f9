# Review of the tests and known issues that per-site bounds and strides replaced

This review is model-labelled. The reviewer wrote none of the changes. It covers 1fb2fd03 to bd76ea62.

It compared the names of all Go tests, of which over 300 were gone, and read the diffs of the checker, the audit's checks and the acceptance tests.
The restated scripts in repro/, and most restated unit tests, were judged only by their authors' descriptions.

## Injected bugs

Each bug was put into a copy of the engine. The search had up to three events. The simulated campaign had up to 12 controllers, and 61 to 200 runs from seed 1;
its column has the first seed that failed. The audit ran the matching steps on 15 real processes. An empty cell was not run.

| Bug | Search | Campaign | Audit | Other test that fails |
|---|---|---|---|---|
| An absent site loses its bound | Caught | 20 | Caught | |
| So does only the third absent site | Missed with two events | 9, with `--holders` | | New |
| A new epoch clears the absent sites' bounds | Missed | 198 | | New |
| A restarted site inherits nothing | Caught | 1 | Caught | |
| One source's write ends another's inherited hold | Caught | Missed | Caught | |
| A write is protected before its decision | Caught | 4 | Caught | |
| Inheritance never ends | Caught | 4 | Caught | |
| A site that missed a release keeps its hold | Caught | Missed | Caught | |
| The same with `release --absent` | Caught | Missed | Missed: its step cuts off no site | New |
| The same with a block | Caught | Missed | | |
| A stale raise list is shed after an outage | Missed | Missed | | New |
| `Decide` admits every offer | Missed | Missed | | Restored |
| The minimum hold is two slots short | Caught | 37 | Caught | |
| A second rise does not restart it | Caught | 37 | | |
| An outage ends it | Caught | 97 | | |
| An outage just after a timer's start does not restart it | Missed | Missed | | In package `requests` |
| The last two steps are one | Caught | 37 | Caught | |
| An outage ends the steps | Caught | 30 | | |
| A release skips a step interval | Caught | 30 | | |
| An outage ends the wait for a release | Caught | 83 | | |
| So does an order of any value | Caught | Missed | | |
| So does another policy | Caught | Missed | | |
| The stride is always at least 2 | | 136; now 1 | Caught | |
| A stride never ends | | Missed; now 42 | | |
| Any unlisted site causes a stride | | Missed | | New |

**The checker accepted any stride**, so a cluster that refused half of its slots passed. It now reports 48 such refusals if every instance between them met 150 ms without a disturbance.
The unchanged engine passes 800 campaign runs with that rule.

The bugs were not put into 1fb2fd03. On the same 150 seeds, its checker knew 77% of the outputs exactly. The new one knows about 81%.

The audit's new exceptions in `hold-end` and `output-agreement` follow from the design. `hold-end` excuses more than it must, such as a restarted site until both its sources write, but
`upper-bound` judges those slots by the specification. `counts-kernel` lets a site with a wrong clock count a datagram in an adjacent slot. Before, it compared nothing during a fault.

## Known issues that were called limits, or fixed

| ID | Verdict |
|---|---|
| D4 | **Restored.** A prototype passed its test, at the cost of a slot |
| N12 | **Restored** where the server has unacknowledged data, because a longer wait tells the runs apart. The test's loss had been shortened. Otherwise a limit |
| N72 | **Restored.** The proof assumes a command lifetime of 4 s. Its test had been deleted |
| N305 | **Restored** for a restore over the old files, which their times show. A limit for snapshots |
| N274 | **Restored.** The regular test ran 3 of the expected failure's 10 seeds, and 2 of the other 7 fail |
| N520 | **New.** The specification had been widened for it, without an expected failure |
| W1, N105 | Limits. The wait for a census and four of the L+4 slots are choices, and are now documented as such |
| D9, N5 | Limits, given that a restart must show the last output, and that valid CSV must be read |
| D13, H1, N48, R5, S11 | Limits |
| N247, N276 | Their symptoms are gone on the 10 and 40 seeds of their expected failures. One seed of N276 exceeds the round bound |

## Tests that stay weaker

| Test | What it no longer requires | Reason |
|---|---|---|
| `TestResumeShedsOnlyTheStandingRequestsOfAnOutage` | That a hold which ended in the outage sheds nothing | Holds are in memory only (N501) |
| `TestResumeWithoutACheckpointKeepsAHoldOfAnyEarlierConfirmationCount` | A fall with one holder left, if every epoch needed two | Not needed. It takes the loss of every checkpoint, and keeps load shed |
| `TestUnconfirmedLoweringOfAnAbsentSiteNeedsAnAbsentRelease`; the tests of restarts, upgrades and `resume` that now run `release --absent` | A fall without a command | Per-site bounds |
| `order_beside_rise_keeps_earlier_wait`, `outage_unbounds_order_within_rise`, and the tests that call `suspendOutput` | That an unapplied rise is dropped | A decided output is never undone |
| `TestFirstCommandAfterASwitchToTheStandbyConnectionRuns` | That a command directly after STARTDT con runs | H13's stale command has the same bytes |
| `TestOldDisksOfAllAcceptorsRefuseNoDecidedSlot` | No violation: one wrong output may be decided, and not applied | It exceeds the disk assumptions, which the checker no longer excuses |
| `abandoned_command_with_lost_fin` | A loss of 3 s | N12 |
| The regular tests of N274, N276 and T6 | 10, 40 and 100 seeds; they run 3, 10 and 20 | Time |
| `TestEachRestartedAcceptorSuspendsTheStallModesOnce` | That a restart outside the committee changes nothing | Not needed. The filter moved to the engine without a test |
| The specification, and the check of released histories | [Its own list](output-specification.md) | The design, and N520 |
| The campaign | Changes of `order_mode` under a restoration policy | A cluster can refuse them. The search has them |
