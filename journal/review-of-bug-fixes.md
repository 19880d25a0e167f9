# Review of the tests that the fixes after 55b1d67d replaced

Each verdict is model-labelled, by a model that did not write the change.

| Test or check | Why the old one was wrong | Verdict |
|---|---|---|
| The audit's `output-kept`, `output-depth`, `status-fields` and `status-events` | They forbade any adoption of a peer's output | Accepted. The order of reads is checked more strictly |
| `TestKnownIssueStallProlongsOutputMismatch`, now a regular test and a narrower expected failure | It counted a site without an output as 0 kW | Accepted; 7 of 20 seeds fail without adoption. It runs without the recovery audit, whose failures are in the known issues |
| `isTimely` in the output specification | It judged a mark by another slot's longer action delay | Accepted by reading. Looser only just after a fall of the delay |
| The simulator's slot of a delayed send | It booked the send to an earlier slot | Accepted by reading |
| The case "next slot" of the restamp test | It required the bug | Accepted |
| The expected failure of S21 searches 8 seeds | It depended on one draw | Accepted |
| The set-up of full_disk_never_prunes.py and pruned_slots_read_pending.py | It used SP9 to delete history | Accepted; both fail on a mutant |
| Old disks in the harness, the lab and the audit | Deleting `birth` now makes a recognized copy | Accepted; the fault is still unrecognized |
| `TestSitesOneStepApartInAReplacementAcceptEachOther`, and the list of lost files | They pinned AV1, and lacked `birth` | Accepted |
| `TestOnlyTheControllersOwnRefusalIsADefiniteFailure` | A refusal now needs the controller's instance | It had lost one case, which is restored |
| `TestUpdatedFeederTableKeepsPoints` | Its input is now refused | Slightly weaker; another test covers the difference |
| exempted_feeder_stays_open_after_disk_loss.py | It required a command on a guess | As strict for the stranded load |
| The allocation's simulation, `isSurplusLasting` and `sumOffKilowatts` | They forbade every trim at a constant output | Accepted; the last two are looser than needed |
| The tests of restarts with open feeders, of left-open feeders and of lasting surpluses | They pinned BR4, N761 and N762 | Accepted |
| going_back_restores_late_rise.py and going_back_rejects_usual_flags.py | They followed the old steps | Accepted |
| The 13 older scripts in repro/upgrade | They only gained the release 55b1d67d, and the steps' new numbers | Accepted |
| The wait in `TestHealthChecksOfTheTLSPortHideNoRefusedCertificate` | It could close the server before that had logged the refusal | Accepted by reading; the assertion follows a timeout too |

## Changes after ee3d565d

| Test or check | Why the old one was wrong | Verdict |
|---|---|---|
| The specification's lower bound after a suspension | It required a rise that no equipment had seen (OU6) | Accepted. It stays at the newest applied output, and rejects a mutant that withdraws an applied rise |
| The specification's protection of writes without a successful reply | Paced raises take longer | It was wider than needed: it began above 64 sites on all links. Now tightened to the product's limits, 384 on fast links |
| The specification's other rules for holds and standing setpoints | They allowed OU1, OU2 and OU5 | Accepted; stricter |
| Suspension under heavy loss (N820) | A declared loss can interrupt the marks | Accepted by reading, with an objection. It needs over 25% loss without a fault, and progress is still required |
| `sumOffKilowatts` after an outage (N621) | It counted pending feeders as 0 kW, and rejects the fixed code | Accepted, with an objection |
| The audit's `proposal-accepted`, and its lost proposal with status 200 | They pinned RE1 | Accepted, with an objection. The old record must now fail |
| The allowances of the feeder checks for light loads, late closings, estimates and silent gateways | The equipment now has these faults | Accepted by reading. Each needs its cause at that feeder or site |
| The new `feederaudit` | | Accepted by reading, with objections |
| 13 scripts with one-slot proposals | They relied on an immediate reply | Accepted. 12 were run, and their proposals reach their slots. The two races with a release fail on mutants. rolling_disk_replacement_refuses_history.py was only read |
| second_restart_after_resume_loses_hold.py | The tester's version required a fall before the site's master writes | As strict for the lost hold, and fails without the fix. The late fall is a recorded cost |
| returning_site_blocks_changes.py | The tester's version waited for a valid output under the lost epoch | Accepted; it fails at ee3d565d |
| `TestClusterContinuesFromCopiedDisksOnceEveryAcceptorRuns` | It pinned N778 | Accepted. It is exact: two slots must stay open, and all others be decided |
| The fixture of actuation/exchange_test.go | Messages have a new flag | It set the flag always, so a mutant that requires it of every site passed. Corrected |
| The tests of lowerings, retained setpoints, blocks, unverified rises and applied rises | They pinned OU4 to OU6, or relied on them | Accepted by reading; the old cases have successors |
| The tests of rounding, deferred raises and the largest states | They pinned OU2, or a deleted mechanism | Accepted by reading. A raise may now wait in a full state, and no site may gain a source |
| The tests of witnesses and lost disks, and the changed scripts in repro/feeders | They pinned BR4 and BR9 | Accepted; stricter |
| `kill_node_after_command_decision` in the harness | On a busy host, the kill could prevent the order | Accepted by reading |
| `TestAddedSiteReportsTheCountsOfTheMembers`, formerly an expected failure with 30 seeds | N814 got a fix | Accepted; its 15 seeds fail without a fix |

### A further model review, of the last changes

| Test or check | Why the old one was wrong | Verdict |
|---|---|---|
| `awaitsDecision` in the specification (N822) | It counted a restarted site before any decision, although docs/policy.md#after-an-outage excepts a site that has restarted before a decision recorded the end | Accepted. It is looser only for a site with a bound, from its crash until the first slot with an output in which it is present. Seed+2 fails with the old file, and all three seeds pass with the new one |
| `sumDisconnectedKilowatts` (33c2f087) | It gave 0 kW to an open, uncommanded export whose load the controller can only estimate | Accepted by reading, with an objection. It is looser: such a feeder now counts with its last claim |
| `TestBalanceWithFeedersHasOnlyTheMeasuredStrandedLoad`, `TestFleetReplyHasDetailsOnlyOnRequest` | The replies have new fields | Accepted; both still compare the whole reply |
| The fixture `findSite` of lastcontact_test.go | Its clusters had no members, which the search now reads | Accepted; no expectation has changed |
| `followsCommand` at the end of shadow mode, in the report's meter | That change refuses a slot, as a release does | Accepted by reading. It excuses two slots, as for a command |
| `isOutputUnknown` in the report's meter | It sampled a process without an output as 0 kW | Accepted by reading |
| one_slot_proposal_gets_200_in_unmarked_slot.py, formerly an expected failure | RE1 got a fix | Accepted; only its header has changed |
| `kill_node_after_command_decision` in the harness | On a busy host, the kill could prevent the order | Accepted. Both scripts that use it were run, and their orders got the proxy's 503 and the resent copy's 504, so the kill still precedes the reply |

## New tests that were run without their fixes

| Test | Result |
|---|---|
| `TestResumeKeepsTheOwnerAndTheExpiryOfEachHold`, `TestResumeFromAnOlderStateKeepsALaterHold`, `TestResumeKeepsAnOutputThatOnlyItsAdopterHolds`, `TestKillWithAnUnwrittenFlagOutdatesTheOutput`, `TestTrackerSearchesAgainAfterALongGap`, `TestShareAtTheLastContact` | Each fails |
| `TestSiteInMaintenanceAdoptsNoOutputWithAnEmptyDisk` | It passed: its cluster stalled before the site's start, so nothing could be adopted. The stall now follows the start, and the test fails |

## Objections that were resolved

By a model that wrote none of these checks.

| Check | Now | It fails on |
|---|---|---|
| Three scripts of one-slot proposals | A proposal without a fault must get 200. In the script of the unmarked slot, some slot must have decided the proposal | A build that answers each one-slot proposal with 504 |
| additive_order_confirmed_unapplied.py, proposal_after_unblock_dropped.py and two scripts of withdrawals at a shutdown | The same: a last write must get 200 | No mutant was run |
| Two scripts of orders through nginx | nginx must have logged that the controller did not reply. Otherwise the attempt is repeated, at most 8 times | 55b1d67d |
| N621 | After an outage in which no breaker has moved, a window that shrinks must keep 90% of the output by its meters. `sumOffKilowatts` stays a loose bound, because it must hold for estimates too | A retraction that ignores the certificate, in window-shrinks-below-the-output.yaml: 171 MW for 214 MW |
| `sumDisconnectedKilowatts` (33c2f087) | A claim ends when its breaker closes | `TestClaimOfAnEarlierEventIsNoDisconnectedLoad`, which 33c2f087 accepts |
| `awaitsDecision` (N822) | It ends after 10 s without a fault | `TestRestartedSiteMustEndItsBoundAfterItsFirstDecision` rejects the old rule, and one that never ends |
| The rule against an adopted fall | Two cases in `TestAppliedOutput` | A checker without that rule |
| The audit's 504 | Only if the slot's setpoint is lower, or beside a release or the block of that site | `TestAllowancesNeedTheirCause` rejects the old rule |
| `feederaudit` | A lost disk excuses only a breaker that has just opened, and an unknown site only the silent ones | Two cases in `TestAuditorComparesWithTheEquipment`. It has found [N915](bugs/n915-totals-omit-a-site-that-restarts-empty.md) |

Of about 1,170 simulated runs of `campaign --feeders`, the stricter feeder checks rejected two: those of N915 and N919.

| Change that was not reviewed | Verdict |
|---|---|
| The audit's longer wait for a proposal's reply | Accepted, but nothing bounded the reply's time. `proposal-accepted` now does, without faults |
| The exception for a stride's slots in `TestRunExecutesEveryFault` | Accepted by reading: such a slot has no vote to sync. Under a stride of 4, the 500 ms that it examines can contain no other slot |
| The measured load in `TestWithdrawnFeederIsStrandedIfItsNextPositionIsOpen` | Accepted by reading: 7,000 kW is the load with which the feeder was selected. The test has gained the release |

## Objections that stand

- going_back_ends_maintenance.py does not require the site's share after the steps, which lose it. It compares the share only if the site answers.
- In a cluster that paces raises, the specification protects a write without a successful reply only after a pause of all rises, or once a decision names it.
- `feederaudit` requires no total for a breaker that opens after its timeout and the end of its command. Each change of the output restarts its count of openings.
  It allows 0 kW for a breaker that opened just before the loss of a disk, which hides [N917](bugs/n915-totals-omit-a-site-that-restarts-empty.md).
- Above 25% loss, one disarmed controller lets any slot keep the previous output. The checker then requires neither a rise nor a fall, only an applied slot in every 10 s.
- The scenario of N621 reaches its trigger with only one of its three seeds, and does not assert it.
- The specification gives the later protection to every positive write beyond four holders, also at a site that has a bound already. docs/policy.md lets only first holds wait.

The audit's [new allowances](bugs/ci5-audit-checks-at-large-sizes.md) have their verdicts in the [next review](review-of-recovery-fixes.md#changed-tests-and-checks).
