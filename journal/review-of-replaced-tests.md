# Review of the tests that changed after bdbd3e2

This review is model-labelled. A model that had written none of the changes read the diff of each test, Spin model, checker rule and fault script
that lost or changed lines, through 4eebf39. No file in scenarios/ and no existing acceptance test changed. A verdict rests on reading unless its row names a run.

## Weaker, and now an expected failure

All follow from [the quorum rule](hold-quorums.md). The strict forms are in internal/protocol/stage/requests/quorum_known_issues_test.go.
All three give the correct result on bdbd3e2 (run), so they are regressions.

| Change | Verdict | Strict form |
|---|---|---|
| Both `requests/stale_replicas_untracked_*` scripts pass on 504, whatever the output does | **Weaker, and it hides a regression.** With `--control`, bdbd3e2 replies 200 and keeps 80,000 kW. Now the reply is 504 and the output falls to 0 kW (one run each, on real processes). H1 is fixed only for confirmed writes | Since fixed: `TestUnconfirmedHoldOutlastsTheMembersThatHaveIt` |
| The checker's `isDurable` needs a confirmation or three copies, instead of two copies. `TestTwoStaleReplicasMustKeepARequest` has one stale replica | **Weaker** in the same case. The old rule stated a promise of bdbd3e2 | The same |
| `TestOutputStaysWithinTheReferenceBounds` protects a confirmed write or three copies, instead of one listed holder | **Weaker** for unconfirmed writes; stricter for absences and lost disks. 12,000 seeds pass at 9f66df6 | The same |
| `TestTwoReplicasThatHaveCaughtUp...` has three replicas. The checker and the property test expect a fall only with a read quorum | **Weaker.** The old test was right; [N26](bugs/n26-two-absent-members.md) argues why the wait is needed | `TestKnownIssueTwoCurrentReplicasAllowNoFallAfterARestartOfTheCluster` |
| The warm-up of the request tests is 8 slots instead of 4 | **A changed timing that hides failures.** With 4, at 9f66df6, seeds 25, 1049 and 1181 of the property test and one other test miss a fall. Disks count as empty until their first verification, so early faults prevent falls. No failure had too low an output | `TestKnownIssueFaultsJustAfterTheFirstStartPreventAFall` |

## Weaker, and restored

| Change | Restored by |
|---|---|
| `records.pml` was no longer searched with two loads | `records_3_members_2_loads`, which holds in 1,135,347 states |
| `TestTwoStaleReplicasThatReturnTogetherLoseNoHold` skipped an assertion depending on the actual output | The condition and the expected output now come from the test's input |
| The wire example of a report became `IntegrityLost`, so none had `IntegrityRestarted` | `TestReportOfARestartedAcceptorSurvivesARoundTrip` |

## Weaker, and left

| Change | Reason |
|---|---|
| The checker lets a minimum hold or a step end up to two response times later, unless the slot is lossless | Timers now start at a mark whose arrival it cannot see. Its lower bound became stricter |
| The checker takes a later epoch's replica groups from the origin's roster | The groups now depend on it. The checker is that much less independent |
| The checker requires no floor for a write that is replaced before its confirmation | That bound is new since bdbd3e2, and had overlooked the replacement |
| The checker lets a release resume after a dropped rise | The old rule was N36's. The new one permits the fall, and does not require it |
| `records.pml` lost the groups of two, and eight broken variants | Those variants removed rules that no longer exist; `quorums.pml` has nine for their replacements. Groups of two have no model |
| The search of the Go acceptor stores a recovery promise as a vote | The real range promise has only unit tests |
| The launcher does not count a standing proposal that waits behind an equal one | The count is only printed. A real run skips values while a confirmation is pending |
| `upgrade/rollback_restores_load` follows another procedure | The old one cannot be made safe ([D12](bugs/d12-going-back-restores-load.md)). CI does not run `--restore-copies` |
| `scale/grown_cluster` repeats a write for 3 s after exception 5 | That reply is new. Both scripts still fail on bdbd3e2 (run) |
| `TestMigratedDisksAreIntactAndTheirHoldsKeepTheirSources` lets the site run for 12 slots before its cut | That is the documented cost of [N30](bugs/n30-upgrade-trusts-stale-copies.md), whose tests assert the wait |

## As strict

| Change | Verdict |
|---|---|
| `TestUpdateReplacesOnlyRemovedAndSlowReplicas` ignores ranks | The old form fails (run), but only the deleted tracking of stale replicas needed ranks |
| `TestAbsentGroupPreventsAFallUntilAReleaseWaivesIt` fails the group after the rise | The old wait was needless, and has its own test |
| `TestBlockListIsBounded` | The old test asserted W6 |
| `TestReleaseSparesALaterRewrite`; the adoption test's order instead of a release | The old ones asserted N19 |
| `TestUpgradeKeepsMoreThanEightHoldsWithTheirSources` | The old test asserted W7 |
| `TestRewindMovesLaterRequestsToItsFirstSlot` is deleted | It asserted W10. `TestRewindKeepsEachHoldAsItWas` replaces it |
| `TestConcurrentMaintenanceStaysWithinTheLimits` | Stricter; with other sites, it still reaches each limit |
| `TestMaintenanceCountsEveryFailedDisk` has three sites in maintenance and an earlier failed disk | Still four defects, and the same assertion |
| Three tests of corruption in recovery | They now destroy the record, instead of setting a flag |
| Three tests of recovery promises | They follow the range promise, and still require the sync |
| Two tests of retention call `MarkExpired` | The old ones asserted D6 |
| `TestControllerVotesAgainAfterDiskFaultEnds` and `TestOpenSucceedsReadOnlyOnFailingDisk` fail every write | The old ones asserted S11 |
| `TestAllAddressesAreChangedOffline` | The old test ran N9's trigger, which must now be refused |
| `TestAddressPolicyAndNamesFollowTheEpoch` samples decided slots | Same assertions |
| The fixtures and CSV of the record and slots commands; `createFutureDisk` | The old ones asserted R3 and R7, or had journals that no controller writes |
| `TestSingleTokenCanProposeButIsNoAdmin` | The old test asserted X1 |
| Two tests of the pacer | The old ones asserted R2. A new test counts the deferred datagrams |
| The write guard's fixture has rising values | Same results. Equal and lower values have their own tests |
| `TestSlotWithoutAnOutputNeedNotRestoreAStep` | Stricter |
| The checker admits a standing proposal above a lowered cap | The old rule was H10's. The proposal must now act |
| The checker and the audit follow confirmations, and the higher confirmation count | Stricter |
| The simulator expects no output after an outdated journal | The old rule was D9's |
| The audit lost its exceptions for `hold` and for a late close | Stricter |
| The audit skips `release` and the end of holds under a restoration policy | Only its new step has such a policy |
| The audit takes 504 and exception 5 for unconfirmed writes | It reports them without a fault |
| `failed_disk_restart_stall`, `full_disk_never_prunes`, `rewind_refusal_blocks_start`, `release_lets_stale_replicas_verify`, `upgrade_migrated_disk_drops_hold` | Other triggers or replies, with the same requirement. Each still fails on bdbd3e2 (run) |
| `chain.pml`, `restoration.pml`, the depth of the searches | An added option, a removed exemption, a higher limit |
| CI runs the tests with real clocks apart from the simulations | Less competing load, and 60 minutes for a package of simulations; the same tests |
| Signatures, format versions, migration markers and texts in all other tests | No assertion is lost |

## Exceptions that the docs gained

| Exception | Backed by |
|---|---|
| An unconfirmed write can be lost | **No attempt** to keep bdbd3e2's protection beside the quorums |
| More faults prevent a fall, also after an upgrade | Arguments that the cases are indistinguishable (N26, N30), and a broken Spin variant |
| At most two lost disks in a group, one of them old | Spin counterexamples for two old disks, and for two lost of three |
| With k above 1, two lost disks can lose a hold that sheds nothing | **A choice** in N26, to allow falls after a first start |
| An ended request is shed while a group is absent, or after all sites lost power | Arguments ([rules](decided-and-applied.md#limits), N34) |
| A dropped rise restarts the minimum hold | **No attempt**; it has an expected failure (N36) |
| The last slot before a power cut, or one whose disks are lost, stays `pending` | Arguments (D1, D4). A further round before each report was not attempted |
| A stalled, failed or full disk reports slots that it can lose | Options rejected by argument (D13) |
| The previous output can return; a second cluster can start | Arguments that the disks are indistinguishable (D9, D2) |
| Votes stop on a full disk after about 1,000 changes | Options rejected by argument (S11) |
| 90 s of fence after a start behind | An argument (N18) |
| 16 ms between two committees | A measured attempt (D14) |
| Up to 45 s of fence, or lasting overload, on narrow links | Measured attempts ([stall rules](stall-rules.md), S1, S6) |
| Slow paths within a zone are not discovered | One option rejected by argument (S2) |
| A roster records about 130 ms of delay | **Nothing in the journal**; the constant is unchanged |
| A hold from an earlier release has a 14-bit hash | The name was never stored (H12) |
| A wrong clock misdates requests; a new port needs the old address; `up` ends its checks after an addition | Options rejected by argument (R4, S14, R11) |

The test of [S1](bugs/s1-t-dead-fence-survivors.md) uses undeclared links, because the round bound fails on 4 of 30 seeds with declared ones. `TestKnownIssueScenariosFail` shows that bug, T1, in other scenarios.

# Second review: from 4eebf39 through 4fd5ffc

This review is model-labelled too. A model that had written none of these changes read each hunk that removed a line from a test, script, scenario or Spin model,
and the diffs of the checkers and the docs. It did not review its own changes, which [T4](bugs/t4-loosened-checks.md) lists. A verdict rests on reading unless its row names a simulated run.

## Weaker, and restored

| Change | Now |
|---|---|
| The known scenarios 9501923 and 9602245 were deleted | Regression tests. The first passes on 12 of 12 seeds, and the second on 3 of 3 |
| The test of W13 changed its seed from 5001220 to 5001221 | It runs both. The first passes, so the change hid nothing |

## Weaker, and left

| Change | Verdict |
|---|---|
| The known scenarios 5016372 and 5014984 were deleted when the draws moved | **Not fixed:** they fail on 1 of 12 and 1 of 6 seeds. [T1](bugs/t1-slots-exceed-the-round-bound.md) says so, but its expected failure has another trigger |
| `large_state_disarms_cluster` is marked intermittent | **It accepts either result.** N15 stays open, and only the state's length has a strict test |
| CI runs `repro/run --small` | **The four scripts of `scale/` no longer run there** |
| `TestEngineMemoryIsBoundedUnderArbitraryMessages` | **A limit was changed after a failure.** The total may exceed 200 kB, but each part is bounded, and leaks outside the slots' states more tightly |
| Replica-group runs with a change and a long absence have 120 more slots | **A timing was changed after a failure.** It equals the plain campaign's. Such a change takes about 30 s |
| No fall is required while a fault disarms most controllers | The old rule was wrong in a one-way partition. The new one is broader than that case |
| The property test requires no fall while an absent site may have an unstored hold | **It exempts N104.** The lab's checker stays strict, and has the expected failure |
| `TestFirstStartWithoutOneOrTwoMembersPreventsNoFall` has few holders | With over 16 it would wait, which is N26 |
| `TestUnconfirmedShortProposalIsAnsweredBeforeAnEarlierLongOne` is deleted | Its premise is gone. A table checks the timeouts, but not the order of the replies |
| `TestLargestWithheldStateFits` expects that nothing is omitted | Stricter, but it no longer reaches the omission of an unapplied rise |
| `unconfirmed_write_replies` waits up to 3 s for the output | The reply used to take those 3 s, so the deadline is the same |
| The known scenario 9600619 expects any failure to recover | It must still fail |

## As strict

| Change | Verdict |
|---|---|
| N39: `TestConcurrentMaintenanceStaysWithinTheLimits` has five chosen sites | The same count of admitted sites, and the same reason for the refusal |
| N39: `TestMaintenanceCountsEveryFailedDisk` has three sites in maintenance | The first failed disk is now the fourth defect, and two more must count beyond that threshold. The assertion is the same |
| 5000651 runs with seed 2; 9602473 is deleted; 5005825 is a regression test | The originals pass: on its seed, and on 6 of 6 seeds each |
| The fixture of the request tests has many holders | With few, only five tests differ (run), and each asserts a wait or a waiver that few holders avoid |
| The lease tests of D14 | They asserted the fixed margin. A test of real synchronizers covers 38 ms |
| The checker follows N47, N69, N70 and N88 | Stricter for counts and orders; the other rules apply to `up` and shadow mode |
| The simulator runs the boot check | It now does what the node does |
| Both `stale_replicas_untracked_*` scripts, and `maintenance_ignores_next_groups` | Stricter |
| The times of a pull's retry and of a first promise; two tests of registration; a wait for a test's socket | Exact values, and no assertion is lost |
| The Spin models, fixtures, CSV columns and format versions; expected failures that became regular tests | No variant or assertion is lost |

## Promises that became weaker

- A fall waits while all members that have stored an unconfirmed hold are absent (N104), and after an upgrade until every site has run.
- A release waits up to 3 s on slow links, and ends the proposals of that time too.
- A one-slot proposal can be skipped when the action delay falls.
- Refused slots do not keep the setpoint of an order's own slot. Only an order of at most the output lifts the restoration policy.
- A read of slots gets 503 from a failed or full disk, and an unwritable disk shows no output after a start.
- A short proposal's reply can say "outcome unknown" sooner.
- A slot that nobody has decided in time gets no complete counts, and a stall inside a send makes a controller uncounted.
- A clock within 12 ms needs a majority of such clocks to stay unfenced. A step that looks like a correction need not fence.
- On overloaded links, slots are skipped and refused, and the action delay rises to 3.75 s.
- A change needs more than `max_faults` disks, and can be abandoned because of maintenance.
- After `resume`, an output that no hold accounts for stays until a new setpoint or a command.
- The event report calls a crashed site unconfirmed unless it was counted out.
- An acceptor's flash wear doubles.

# Third review: through f14e052

This review is model-labelled too, by a model that had written none of the project. It covers the second reviewer's own edits, the changes since 4fd5ffc, and tests that had never been seen to fail.
A mutation is a scratch build with one rule removed or widened. Runs are simulated unless they name a script. Nobody has reviewed this reviewer's edits, none of which lets a failing run pass.

## Weaker, and tightened

| Change | Evidence | Now |
|---|---|---|
| N126's checker rule | It accepted a missing fall that the previous checker reports | [N180](bugs/n180-checker-awaits-a-past-release.md) |
| A known scenario needs only to contain its expected failure; that came to include a seed of a regression scenario | By reading, a split slot beside that failure would have passed | Any other violation of promise 1, 2 or 4 fails the test |
| The audit's `--unmeasured-host-lag 10ms` | By reading: it equals the limit of eight checks, so any measured lag made their failures inconclusive | The flag is deleted. Nothing used it any more |

## Weaker, and left

| Change | Verdict |
|---|---|
| N117's Go test was deleted with its fix | Two scripts show that bug, and both pass if the fix is put back. No Go test of the requests notices the hold that the fix loses; the script `replicas_omit_stored_hold` does |
| S16's script became intermittent, and seed 4 of `fast-links-outside-the-committee` an expected failure | They no longer required the correct result. See S16 and S6 |
| The audit left CI | T6. It had been there for less than an hour |

The checker allows N126's wait, but has never required it. Only that bug's own tests do.

## As strict

| Change | Evidence |
|---|---|
| N142's checker rule | Its test fails without it. `TestOrderAllowsNoFallAfterTheDemandHasReachedTheOutput` is new, and fails if either condition of the lower bound is dropped |
| N104's three assertions | Each fails if the bound is 1 kW too low, if stale copies count as current, and without the fix |
| N105's simulator change | It journals the same entries at a stop as the node. Without that, `unapplied-rise-after-restarts` fails. The simulator journals no heartbeats |
| The checker keeps the action delay through an outage | Its test fails without that, and now also if the delay never falls again |
| The ingress allowance in a backlog was removed and restored | The same rule as before. `TestCost` fails if it is tripled, or applies without a backlog |
| The second reviewer's other edits | By reading, each removes an exemption or a skip, or adds a seed or a case |
| `requests.pml`, three wire examples, a wait in `resume_ignores_future_state`, three known scenarios that became regression tests | By reading, no assertion is lost |

## Tests that had never failed

| Fix | Without it | Added |
|---|---|---|
| N52 | The table of timeouts fails. No test of the requests noticed that silent replicas counted as reachable | `TestListedReplicasThatDoNotAnswerAreNoReachableWriteQuorum` |
| N53 | The monitor's test fails. No Go test covered the engine's event | `TestRefusedWithdrawalIsReportedAsAnUndeliverableRequestForNoLoad` |
| N67, in the example | It had no test | A case of `TestExampleGateways` |
| N100 | **Its scenario passed** | `power-cut-directly-after-a-rise.yaml`: 23 of 23 seeds fail without the fix, and none with it |
| N101, N102 | Their tests fail | |
| N105, as its rejected build, which restores load | **Nine scenarios with a restoration policy passed** | `site-misses-a-rise-before-a-power-cut.yaml`: 20 of 23 seeds fail with that build, and none without it |
| S3, S5, S6, S10, S13 | Their tests fail for 27 of 30 mutations | The next three rows |
| A lease outlasts only skipped slots | **The lease tests passed if it outlasted any missing decision** | A case of `TestLeaseOutlastsSkippedSlotsButNotUnknownOnes` |
| A crash that the previous mark counts out is no lapse | The certification tests passed | `TestCrashesThatThePreviousMarkCountsOutRaiseNoActionDelay` |
| The only fast links outvote a slower committee | Its test passed | `TestSlowerCommitteeDoesNotOutvoteTheOnlyFastLinks` |
| S5's detection of an overloaded link | It had no unit test | `TestLinkIsOverloadedOnlyIfEveryRoundTripOfASlotIsQueued` |
| The roles avoid a narrow trunk | **Its scenario passed,** on both seeds | `TestRelaysLeaveTheFastestZoneIfItsTrunkIsNarrow` |
| The margin of an acceptor's frame | **Its scenario's results did not change** | `TestNarrowAcceptorLeavesMoreThanTheHopOfTheFastLinksToItsDependents` |
| S5's order of relays, and its peers of pulls | They had no unit test | `TestFewLinksThatCanCoordinateLeaveMostRelayingToOthers`, `TestPullsBeyondABurstGoToMembersThatAreNoServers` |

Each added test fails with its mutation. No test is known to fail without three other parts: the roster that a stall keeps, the synchronizer's use of that margin,
and the engine's use of the overload detector, without which `TestClusterStartsOnLinksThatItsOwnRequestsCanOverload` passes.

# Fourth review: from f14e052 through b35fb18

This review is model-labelled too, by a model that had written none of the project. It read each hunk that removed a line from a test, script, scenario or Spin model,
and the changes to the checkers, the simulator, the campaign, the audit, CI and the docs, including the third reviewer's. Runs are simulated unless they name a script.
Nobody has reviewed its own edits: the next table, and the trigger of [T7](bugs/t7-tests-depend-on-the-seed.md)'s expected failure.

## Weaker, and tightened

| Change | Was the old check wrong? | Now |
|---|---|---|
| N150: an undecided due slot voids the latest start of a timer | Only if some site applied the rise late. **The new rule hid a regression:** all sites applied it, and a hold of 20 s lasted 36 s | The old rule holds if all applied it. [N150](bugs/n150-outage-extends-min-hold.md) is open again; its scenario fails on 19 of 20 seeds |
| N185: the upper bound keeps an order until the last rise is marked | **No.** An order outlasts its slots without any fault. The rule also covered orders below the marked output, which never wait | [N238](bugs/n238-order-outlasts-its-slots.md) is open, and the rule excludes those orders |
| N225: an unapplied slot at an unapplied rise keeps an authorization | Yes, for a release or a lower order. For an order within that rise, the new rule allowed N185's fall to 0 kW | `TestOrderWithinAnUnappliedRiseAllowsNoFall`, which failed with the wider rule |
| N117's two scripts accepted 0 kW at any time within 20 s | No. The fall took under 0.5 s in one run of each | They require 0 kW after 12 s again |
| `horizon_without_slack_or_clock` was deleted with its assumption | Yes, but no search exceeded the new limit of one lost disk | `horizon_without_slack` finds the violation with two |

Two of 1,400 campaign runs with `--max-controllers 12` failed. Both fail with the wider checker too, and pass at f14e052, whose draws differ. They are leads, without an expected failure.

- Seed 890305: a fall was decided two slots before a change of the configuration, and applied by its first slot. A restoration step followed 0.5 s later, instead of 2 s.
  Its trace shows a fall of 458,007 kW without a restoration policy, and the first step after the new minimum hold, as docs/policy.md says. The checker counts that fall as a step, and is unchanged.
- Seed 890707: three slots of a cluster of three took over 1.5 s, with f=0. It was not traced.

## Weaker, and left

| Change | Verdict |
|---|---|
| CI runs the audit with `--omit-round-checks` | CI had no audit, so it gains checks, and the report names the omitted ones. **Nothing shows that those eight are wrong,** so [T6](../docs/known-issues.md) stays open |
| Six scripts look for decided slots in their set-up | The docs allow a refusal on a late host, and the final checks are the same. Three were run on bdbd3e2, and show their bugs. They no longer notice needless refusals, which is how N155 was found |
| CI keeps the scripts' data on a tmpfs | Power cuts and full disks use their own file systems. CI loses the accidental slow disks that exposed S16 |
| N149's scenario became a regression test, failed, and was split | The regular test allows `max_faults` disarmed outputs. The unchanged check is an expected failure, as at f14e052 |
| `absent_groups` is expected to name running sites too | The old test asserted N153 |

## As strict

| Change | Evidence |
|---|---|
| N36: an unapplied step keeps an authorization | The old rule asserted N36. An applied step still ends it, which the new test checks |
| N162: the recovery audit reads the histories every 40 slots | The same deadline and conditions. Its first read starts a repair, and used to come at the deadline |
| N162: declared overrides keep their indexes | The old generator changed the committee after it had drawn the faults. The added overrides have no keys |
| Links without rules bypass the scripts' forwarder | No script asked for its delay or reads its log. `unapplied_order_restores_all_load` passes on bdbd3e2, but shows its bug on 0ed3447 (run) |
| Seed 4 of `fast-links-outside-the-committee` must pass | Stricter; 12 of 12 other seeds pass |
| The expected failures of H1, N5, N60, N117 and N146 have narrower triggers | The earlier cases became regular tests, and the README has the remainders |
| A timed order during a dropped rise must now lower the output | The old test asserted N225's limit |
| The third reviewer's edits; S16's script; the test of format 3; `horizon.pml` | Each removes an exemption or adds a case |
| `holders.pml`; the counter of unsent bytes; the retirement of votes; helpers and signatures | By reading, no variant is lost, nor any assertion on code that remains |

# Fifth review: from b35fb18 through 772343c

This review is model-labelled too, by a model that had written none of the project. It read the changes to the checkers, the campaign, the audit, the Spin models, CI and the docs,
and each hunk that removed a line from a test, script or scenario. Runs are simulated unless they name a script or Btrfs. A verdict rests on reading unless its row names a run or a mutation.

With `--max-controllers 10`, 2 of 2,000 campaign runs failed. Both are among the first 1,000, in which the checker of b35fb18 reports no others. Neither was traced:
in seed 91000135, a site on 64 kbit/s decides late just after an overload, as in T1; in seed 91000531, one slot takes 454 datagrams instead of at most 440.

## Weaker, and tightened

| Change | Was the old check wrong? | Now |
|---|---|---|
| N253: after a change of the policy, the lower bound keeps only the applied output | Yes, for a rise that is dropped. **But a rise that was applied afterwards stayed unprotected.** A build that pins only the applied part passed 96 of 96 runs with a change during an outage | `confirmPin` protects that rise once it is applied. It rejects that build in 3 of those runs, and the real one in none. `TestPinProtectsAnUnappliedRiseOnlyOnceItIsApplied` |

## Weaker, and left

| Change | Verdict |
|---|---|
| The audit left CI after `restart-time` failed | **CI no longer runs it.** [T6](bugs/t6-audit-does-not-pass.md) stays open, without an expected failure |
| An audit step waits until the roster has no slowdown | **A timing was changed after a failure, and the 2 s of a restart gained an exception** for a raised action delay. The documented limits were always those of the reference link. `slowdown-end` is new, and rejects 10.1 s. No step now tests a crash on a slow schedule |
| N300: the old members count toward f until a slot of the new epoch is applied | The old 8 slots were wrong while the handover lacks its quorum. The new rule is broader than that: it also holds while a cluster decides but is disarmed. `TestRoundBoundFollowsTheEpoch` fails if they count for good |
| N301: a round trip includes `zone_delay_ms` | The old rule was wrong. The allowance also covers a clock in the acceptors' own zone. `TestValidOutputsAreEqual` fails if it is doubled |
| N322: first steps miss a fall that is already decided | The manual gained an exception, and the checker accepts that fall, as it did before. Only the expected failure and its script show the bug |
| Five known scenarios changed their seeds when the draws moved | Each must still fail. Two did so on only 1 of 78 and 8 of 1,500 seeds, so their passing would prove no fix |

## As strict

| Change | Evidence |
|---|---|
| N248: a fall from a policy without steps starts no interval | The old rule was wrong. Its test fails if a real step starts none |
| N249: the success of equal commands | It differs only if the first of them cannot have been applied in the slot of the reply |
| N320: a wait lasts until the mark of a rise | The old rule was right only for an action delay of 1. Its test fails with one more slot. Rises within an action delay of each other prolong the wait, as they do in the engine |
| N250: `advanceOrderLimit` and `computeFinalOutput` | The promise changed: under `restore_only_on_release`, an order outlasts its slots until its fall has ended. Both bounds are exact. The checker's test fails without the lower bound, or with 1 kW more; the lockstep test fails without the fix |
| N273: the campaign never kills an added acceptor for good | The guarantees of bdbd3e2 already required that site to run. A test of the abandoned change remains |
| The expected failures of N5, N235 and N238 have narrower triggers; those of N161, N164, N169, N205, N243 and N244 pass | The earlier cases are regular tests, and the README has the remainders. N235's stale copy is now flagged as migrated, as a copy from bdbd3e2 is |
| IEC 104's `requireFrames` and `requireControl` skip a TESTFR act | That frame is the new probe, and all other bytes are compared. Tests fail without the probe, and with a further one before STARTDT con. **None fails without its limit of one in 200 ms,** or if it is sent while stopped |
| The Btrfs test fills a real file system instead of reading a flag | Stricter, and no longer skipped in CI. Both cases fail without the flag |
| N75's test calls `BufferCurrentFlags`, as the node does | It still fails without N75's fix, and `record_event_erased_by_step` passes |
| `unstored.pml` | It gains the omitted write and two broken variants, and loses no behavior |

# Sixth review: from 68a6a6e through e8f16cf

This review is by a model that wrote none of these changes. Runs are simulated. A verdict rests on reading unless its row names a run.

| Change | Verdict |
|---|---|
| N291: four of five cases with a lost FIN, and `abandoned_command_with_lost_fin`, became expected failures | **Weaker, because the product is: an abandoned write runs again (N12).** The old assertions were right. The README lists these cases, and the workloads are the same |
| N247 expects a failure in one of seeds 1 to 10, not in seed 9 | **Looser:** it stops at the first failing seed, and misses a partial fix. It now rejects every violation, including those of rounds and cost |
| The campaign never kills an acceptor for good if its new committee has `max_faults` added sites | **A narrower workload, but the old one was wrong:** a change needs all but t acceptors. The recovery check is unchanged |
| N333: a mark may have the depth in force at its controller | **Wider, and justified.** It needs that controller's own report of the later epoch. The levels behind the mark are checked as before, and four new cases must be rejected |
| `late-slot-before-a-removal.yaml` has a new seed | As strict: it fails without N331's fix, and passes with it (run). Another change of the draws can end that unnoticed, and the fix has no unit test |
| N391: the audit counts datagrams from a packet capture | Stricter: the same equality at more boundaries, and a drop fails the run. Its unit test fills the ring itself, so only the audit, which is not in CI, covers the socket and its filter |
| The expected failures of N293, N330, N331 and N333 must pass; `newSlowCertifier` is split | As strict or stricter |
