# Review of the recovery fixes

All verdicts are model-labelled, by a model that wrote none of these changes. The review covers the commits after f6856751, up to d0a1c5d7, and the [later changes of tests](#later-changes-of-tests). Runs are simulated unless a row says otherwise.

## Safety

No execution was found in which a slot gets two values. The first three changes only affect a value that no vote forces.

| Commit | Verdict |
|---|---|
| 0d0072a2, a promise passes on a split proposal | Safe. `chain.pml` now has that step, also for the prepared ballot. Its searches pass, the large ones too, and fail if the proposal overrides a vote |
| 0337ac53, no certificate from round 3 on | Safe by reading: a restarted coordinator has the same evidence |
| 63c2c770, a promise states a step of the clocks | Safe by reading. The step only postpones expiries, by at most the gap in the decisions. An acceptor that a read has informed since its restart reports no step, and can outvote one that measured it (SP9) |
| 025c960e, a state reply without a token | It counts for no quorum. But any revoked site could send one, and replace an order at `resume`: [N955](bugs/n860-resume-ignores-stalled-disk.md#n955-any-revoked-site-could-send-such-a-reply), fixed |
| c53ff720, a retransmitted proposal | Safe by reading: the message is unchanged, and an acceptor counts it once |

One size that CI does not search is unproven: adoption with two gathered ballots. The property about an ancestor's slot fails there, at f6856751 too. It dates a value by the ballot that computed it,
and so rejects one that a later ballot proposes again. With that allowed, 23 million states had no violation, but the search did not end.

## Former expected failures

| Test | With the fix | Without it | Verdict |
|---|---|---|---|
| N572 | 0 of 40 seeds fail | 0 of 40; it fails only without 0337ac53 too | It no longer guarded its fix. `TestHighestOfThreeDifferentProposalsOfAGatheredBallotIsPassedOn` now does |
| N890, two scenarios | Both pass | The bare quorum fails | 0d0072a2 covers the other one |
| N818 | 0 of 21 | It fails at the fix's parent, with the same count of decisions and marks | Fixed. The scenario now passes without that fix too, so only `TestDecidedLoweringEndsADeferredRise` guards it |
| N817 | 0 of 31 | 5 of 31 | Fixed |
| N811, N812, T5's corrected clock | 0 of 20 each | 20, 11 and 20 of 20 at f6856751 | Fixed |
| N915 | 0 of 30 | 4 of 30 | Fixed. It now has 170 slots, because 150 end before the recovery, with or without the fix |
| S20 | | | Still expected to fail, from seed 160 on. Only 20 of its former 60 seeds are required to pass |
| N788, BR1, BR4 | | | Same input, and the correct result is required |
| Scripts of AV4, FI8, N776, N801, N804 and N808 | | | Their limits are unchanged. That of FI8 and the two intermittent ones passed all 8 runs on real processes. N776 and N801 pass with a range or an unknown share, as their scripts always allowed |

## Changed tests and checks

| Change | Verdict |
|---|---|
| `describeGrowthProblem` (N811) | The old rule stopped the rotation, but the new one counted trips and stranded feeders too. Tightened to the previous window; 600 campaign runs with feeders pass |
| alerts_test.yaml | The alert is required earlier, but no longer had to last. Both times are now checked |
| `TestOnlyBreakerChangesCausedBySheddingAreRecorded` | Its input changed, because the first position after an unconfirmed command now counts as caused by it (N872). A trip in that silence is recorded as shed; the gateway's reports are the same in both runs. The new test has both cases |
| `TestStateReplyReportsAVoteOnlyAfterItsSync` | The old one required N860. The new one is stricter |
| `TestRestartCountsNoBreakerThatOthersHaveOpened`, "left in pending slots" | The old results were N812 and N801. Each former input has a test of its own |
| `TestSentCommandCountsAsRead` | It waits less than the period of an idle poll, so that cannot satisfy it |
| `TestWaitForAnotherLeaderIgnoresAStepOfTheClock`, the fake backend, the simulator's maintenance | Fixtures that follow the product, with the same assertions |
| resume_during_scheduled_change_blocks_changes.py | The outputs get the rest of the same 20 s. Accepted: no promise ties them to the end of the stage |
| The [resolved objections](review-of-bug-fixes.md#objections-that-were-resolved), the cost of a configuration in the simulator, the null counts, and all other changed tests | Stricter, or as strict |
| The audit's `valid-in-time`, `command-reply`, `counts-present`, and its waits between steps | Looser, each for a documented cause. The first two have tests of their boundaries. CI's clusters of 15 get no search time |
| The audit's search time | Looser by up to 39 s. That figure is derived, and no run has needed it |
| The audit's `stride-counts` | Too loose: it requires no evidence of a send at a boundary, so a site may be uncounted in two of every three instances. It is [tightened now](#the-audits-checks-of-strides-and-lost-proposals) |

## A rise that a suspended slot keeps

9325505d loosened the specification for seed 4 of [N820](bugs/n820-checker-rejects-suspension-under-loss.md). The trace, with the last three digits of each slot:

| Slot | Setpoint, kW | Output, kW | Applied |
|---|---|---|---|
| 395 | 916,826 | 916,826 | Yes, and still shown when the sites acknowledge 403 |
| 401 | 534,424 | 534,424 | At 404 |
| 402 | 916,826 | 916,826 | No. It is marked in 404, as is 403, which replaces it |
| 403, suspended | 740,270 | 916,826 | At 405. A site proposes 916,826 kW for this slot too, but its offer is lost |

**The old check was wrong.** The output was proposed for its own slot, and is that of a marked slot 250 ms older. docs/policy.md forbids only a rise for a request that has ended.

**The new check is no looser than needed.** It allows the lower of the previous output and the slot's admitted proposals, which could have been the setpoint.
`TestSuspendedSlotMayKeepAnUnappliedRiseOnlyWhileItIsProposed` has that boundary. It fails with the old limit, and without either of the two new ones.

**But the controllers did not know of that proposal.** All 99 that applied 403 predicted 740,270 kW, and applied it because its census said that a site shows the output.
No site did any more, because 401 came into force between the census and the application. By reading, they act the same if the request ends with 402, and the check then still fails.
That is harmless here, because 402 was marked. Whether an outdated census can also let through a rise that has no mark is not tested.

## Later changes of tests

| Change | Verdict |
|---|---|
| `feederaudit`, 0 kW after a lost disk (N917) | Stricter: the allowance is deleted |
| resent_first_write_reported_as_refused.py (RE2) | No longer an expected failure, with the same assertion. It passed one run on real processes, with its trigger |
| rename_fences_large_cluster.py (AV2) | No longer an expected failure, with the same limits. It was intermittent, and the evidence is three runs on an idle host, which the review did not repeat |
| going_back_ends_maintenance.py, going_back.py (SP11) | Stricter: the share is required of `55b1d67d`, and no answer of older releases. The steps follow the changelog |
| `TestLongValuesUnderAStrideCauseNoBacklog` | Unchanged. It passes after [a change of the timeouts](long-value-timeouts.md#backlogs-remain-in-some-runs), which is no fix of the backlog. Of 16 other seeds, between 201 and 232, the same four have under 90% valid outputs before and after it: 69 to 90% before, and 64 to 79% after |
| `TestOnlyANewFeederCanBeThatOfARemovedSite` (N1001, N1002) | Its cases with a gap went with their parameter, and two new tests cover gaps. That is stricter against a missing inhibit. It is looser for N931: the needless inhibit now lasts until catch-up, and beyond the retention until a confirmation |
| `TestLossyCertifierDoesNotDegradeTheQuorum` | The same scenario, seeds and assertions, with a shared function |
| alerts_test.yaml, metrics_test.go, resent_writes_test.go, and the other changed test files up to 2ef804f4 | Only additions. Each narrowed alert has a case in which it must still fire |

## Each changed check since 55b1d67d, by file

A further model, which wrote none of these changes, compared each file's whole difference with both reviews. Verdicts are by reading, unless a row names a run.

| File | Change | Is the replacement as strict? |
|---|---|---|
| specification/holds.go | No exemption beyond 16 inheriting sites; no rounded bound for an idle site or source; `recent` without rounding; `highestPossibleOneSlot` | Stricter. The last now forbids what the old rule required, that an ended standing setpoint stays (OU5). After a renaming of sources, a restarted site has the old allowance |
| | `mayPaceWrites`, `awaitsDecision` | No, as [the first review](review-of-bug-fixes.md#objections-that-stand) says. Both follow a documented wait, and the first is wider than that |
| known_mismatch_test.go | Deleted | Yes. The same scenario, 20 seeds and 5 s must now pass between sites with an output, and the rest is an expected failure. Those seeds run without the recovery check, which the old test applied until its first mismatch |
| falls_test.go | The case "crash" is a test of its own | Stricter: the fall is due 2 slots after the lowering, instead of 6 after a `release --absent`. The other case has only a new name |
| known_exceptions_test.go | The corrected clock; the seeds of S20 | Yes. The first requires the correct result. The second required one failure in 60 seeds, and now one from seed 160 on, and none in the first 20 |
| chain.pml, spec/README.md | A promise can pass on a proposal | Stricter. No property has changed, and `passed_round` = 0 gives every former execution. A run gave the eight stated counts of states, and the new variant fails. The two large sizes were not run |
| audit/check_output_recovery.go | `output-kept` accepts an adopted output | It rejects all that it did, except a newer slot that another process has applied. It also covers a predecessor's adopted output. It does not check that an adopted fall was current |
| | `isDamped` | No. It exempts up to 20 s, with the figures of docs/protocol/leases.md, and only after an injected slow link |
| audit/checker_test.go | A lost proposal needs 504 | Stricter for the reply. But that reply hid lost proposals from two other checks; [see below](#the-audits-checks-of-strides-and-lost-proposals) |
| audit/README.md | | It matches the checks, and now states the six slots of `counts-present`. `stride-end` is stricter |
| repro/run | It repeats the unexpected results | Yes: the same classification and exit status |
| pruned_slots_read_pending.py, full_disk_never_prunes.py | The set-up | Yes: the same triggers and results, and each passed a run. The first no longer requires a decided 5,000 kW, so its slot can be a refused one, which pruning treats alike |
| one_slot_proposal_survives_release.py | It accepts 504, and takes the slot from the clock | Yes for the output, and it passed a run. It no longer shows that the site took the proposal for that slot, because 504 has no `first_slot` |
| check/feeder_window_changes.go | `closesBreaker`, `sumPendingKilowatts` | Stricter |
| | `isSurplusLasting` | No. It allows a trim after 12 s at any surplus, where the product needs 16 s and 5%. The remaining load must still cover the output |
| | The limit of a rotation step; light loads; `lastKilowatts`; `outageAt` | No. Each widens a bound for a documented rule. `lastKilowatts` does so for every metered feeder, not only for one that was closing |
| check/feeder_fleet.go | `isUnreachable`, `localClosingAt`, `mayBeEstimated` | The first is looser. It needs a silent gateway, or the controller's own report that it can lack inhibits, so a needless report excuses that site until the simulated operator's repair. The other two only serve the new checks |
| | A new table dates all feeders as changed | No: they are unsettled for the reports' delay. A table changes only at 0 kW, so that affects an event that follows at once |

## The audit's checks of strides and lost proposals

The reviewer of the previous section made these changes. `TestAllowancesNeedTheirCause` has their boundaries, and six of its new cases fail with the earlier checks.

| Check | What passed | Now |
|---|---|---|
| `stride-counts` | An uncounted site, without any cause | The packet capture must have a datagram of that site within the host lag of a boundary of that instance's slots. The earlier limits stay |
| `stride-proposal` | Any lost proposal for one slot: it examined only those with 200, which a lost one no longer gets | After 504, an instance that it can have entered must be applied with that value |
| `highest` | With a confirmation count of k, the k-1 highest proposals for one slot get 504, and so did not count. A lower setpoint only gave more of them 504 | Such a proposal counts if its time of sending fixes its slot |
| `proposal-accepted` | A false alarm, once in 1,908 comparisons: it omitted the 20 ms for which a write can wait for its connection's close | That wait is added, which is looser |

The capture cannot show that a process was stalled inside a send. In three runs, a site had a datagram within 5 ms of such a boundary in 21% of its instances, at a median host lag of 3 to 4 ms.
So about one needless omission in five still passes on a host as busy, and the limits on the number of sites and instances stay.

| Real processes, on two cores | Result |
|---|---|
| `stride`, four runs of 15 to 25 controllers | `stride-counts` fails in 104 of 1,798 slots, as it does with the earlier rule. That is [a bug of the product](bugs/fi6-slots-lack-counts.md#an-instance-whose-last-slot-is-silent) |
| The same with the fix that was tried for it, 15 and 25 controllers | All checks pass, with 1,012 slots |
| `single-kills` and `rotate-key`, 20 controllers, a confirmation count of 3 | All checks pass. Without the 20 ms, `highest` and `proposal-accepted` each failed once |

No checked slot of these runs had an uncounted site, so only synthetic records reach that allowance. One proposal got 504 under a stable stride, and passed.

## Limits

A [later review](review-of-stated-limits.md) has the other limits that the docs state.

| Limit | Do two runs cover all of it? |
|---|---|
| OU10 | Yes |
| N801, pending slots | Yes, where most acceptors start from copies, which is what docs/deployment.md states |
| SP2, AV1, N776, and the costs of N812 and N849 | Yes |
| RE2 | They cover the controller. A [client's first request](bugs/re2-resent-request-reported-as-refused.md#the-first-request-of-a-client) is fixed. So is a [later one behind a balancer](bugs/re2-resent-request-reported-as-refused.md#a-later-request-behind-a-balancer) |
| N741 | Only if the disk has stored nothing since the decision. If it has the change's flag, a start could show no output, as after a reboot. That was rejected for its cost. It is a known issue |
| FI1, beyond a third of the sites | No. The fenced site knows its state, and `live_count_uncertain` was a warning. It is [fixed](bugs/fi1-last-share-and-fenced-sites.md) |
| BR4, until catch-up has the slot | No. The site knows that it lacks slots. They do cover a pruned slot. It is [fixed](bugs/br4-useless-feeder-counts-as-shed.md), except in a restart of the cluster |
| N845, a later move | None are given. It is [fixed](bugs/n845-member-inherits-feeder-without-inhibit.md) |
| N874, a controller without the removed site's epoch | None are given. The fleet's total has that load, and by reading so has the reply to a release since N983. The list of feeders still cannot name the site's load |
| N895, a lone site of a much larger cluster | No. The runs are equal only for the present listening time; a longer one separates them. It is [fixed in part](bugs/n895-copies-miss-an-added-site.md#a-lone-site-of-a-much-larger-cluster), and a known issue |
| BR1 | Yes, if every disk with the stamp is lost. Not if only former acceptors still have it, which is [fixed](bugs/br1-inhibit-is-lost.md) |
| N888 | Yes for load that was stranded before the upgrade. Not for the second shedding while only one site is absent, which has an expected failure, or for a failed site's load (N1011), which is fixed |
| N983, N984 | No. A reply that waits for the totals would be exact, and `stranded_incomplete` is a warning. The reply [now has a range](bugs/n981-stranded-load-in-replies.md) |

## The last changes of tests

Each verdict is by a model tester that did not write the change.

| Test | Verdict |
|---|---|
| The lockstep models record the slot of an unchanged output; `going_back.py`; the memory limit of Spin's large sizes | As strict |
| `TestRiseJustBeforeAStallKeepsItsSteps` | A narrower premise, which N1023 justifies. Three mutations of the guards each fail a test |
| The audit's `stride-counts`, `stride-proposal` and `highest` | Stricter |
| The audit's `proposal-accepted` | Looser by the 20 ms that the product waits before it closes a connection |
| The test of N933 | Looser: it is an expected failure again, in exchange for N1102 |
| `TestBareQuorumStaysArmedOnBusyHosts` | It hides no case of the old test. It omits up to 2 of 20 runs that return late, and the slots before its check; both have expected failures |
| The tests of BR4, FI1 and N983; the deleted test of `live_count_uncertain` | As strict or stricter. That field is gone |
| `TestRestoredTokensStartNoSecondCluster` | It no longer uses a token, because a copy now counts as none. Tokens from a disk image have an expected failure |
| The scripts of N734 and of the first start; the tests of N1022 after its fix was undone | As strict, except that N1101's case without an earlier latch is gone |
