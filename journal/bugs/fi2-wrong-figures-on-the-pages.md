# FI2: wrong figures on the pages and in the status

**Found by** model testers of the pages, in Chromium on unchanged processes.

| How it showed | Cause | Fix |
|---|---|---|
| A valid 30 MW without an alarm, while no breaker had opened | The balance had only the stranded load of the feeders | `balance.feeders`, with a shortfall alarm and an "unmeasured" warning |
| "Load at absent sites: None" beside stranded load | The list is empty with a feeder table | The table says where that load is listed |
| Frozen zones, or "no answer" for good, after a feeder table was added or removed | A table was keyed by its ID, and kept its columns | The key includes the columns |
| Old feeder totals as current | Only a notice gave their age | The figures are unknown after 10 s |
| "0 MW shed" from sites that had not answered | An empty sum | Unknown, or the omission is named |
| No word of an awaited release, or of restoration steps | Nothing displayed `needs_command` or the step | The confirmation, the reply, the pages and the status do |
| One site both short and stranded | Its last share is a range | `share_uncertain`, and a notice |
| 60.25 MW as 60.3 MW; an outdated order in a confirmation | Rounding; only one note was marked as stale | Exact values; both notes are replaced |
| A site that had never started "still shed" the output | The search took the output of the epoch before its addition | It is 0 kW in such an epoch |
| Such a site had a "last contact" | The search did not separate the epochs before its addition | `no_contact`, and "no contact since it was added" |
| The reply of `release` omitted the restoration steps | Only the page read the policy | `restore_step_kw` and `restore_interval_ms` in the reply, and a line of the command |
| The chart of `up` at 0 kW after restarts | A process without an output reports 0 kW of slot 0 | That report is not sampled |
| "Not being served" in maintenance | The request was compared with the site's own, held output | The decided output counts too |
| No such alarm on the cluster page without a quorum | It read only proposals, which a fenced controller does not make | It reads the statuses too |
| An earlier process's late slots with the present reason | The reason was added to all undecided slots | Only to those since the start |
| "Target not met" on leaving shadow mode | That ends the proposals, and the refused slot counted as a miss | It counts as refused by a command |
| "Killed" for a removed controller | Only the highest ID was checked | The selection drops it, and the server refuses it |

Also corrected: the origin of an additive order and of 0 kW, the accepted forms of an amount, the name search, the text for a
proxy's error, the note of the available load, and the report's "no rise" beside orders.

The open breaker of a gateway that has stopped reporting is [N892](n892-silent-gateway-counts-as-known.md).

**Cost.** With feeders, the shortfall alarm also shows while breakers are opening after a rise; it says how much is opening.

**Tests.** `stated_figures_test.go` in `fleetview` and `dashboard`, in a browser; `TestRemovedControllerGetsNoFault`,
`TestStatusNamesFeederShortfallAndAwaitedRelease`, `TestRequestInMaintenanceIsComparedWithTheDecidedOutput`,
`TestSiteThatHasNeverStartedShedsNothing`, `TestStatusGivesNoLastContactForASiteWithoutOne`, `TestReleaseStatesTheRestorationSteps`, `TestDemoAlarmsOnTheUnservedRequestOfAFencedController`,
`TestSlotThatTheEndOfShadowModeRefusedIsNoLiveMiss`, `TestRestartedControllerWithoutAnOutputIsNotSampledAsZero` and `TestPageDeniesNoRiseOfAnOrder`.
