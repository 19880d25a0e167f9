# T1: slots exceed the round bound without a lost or late datagram (partly fixed)

- **Found by** the fault campaign, in 15 listed runs. All figures are simulated. [Earlier passes](../round-bound-failures.md) fixed other causes.
- **Symptom:** round 3 without any crash, or a slot that is left to recovery after at most t crashes. No slot is split.

The campaign shows this in about 1 of 1,000 runs, too rarely to compare variants. So they were compared on generated runs of 130 slots: 3 to 21 controllers, lossless declared links of
64 to 10,000 kbit/s and 0 to 100 ms, budgets of 32 to 128, and twice up to t crashes. Some of those networks may be too narrow for `init`. The checker's rule did not change.

## Causes that are fixed

The gains are failed runs of 600, and differences below 6 are noise. Rows that do not start at 94 were measured on top of earlier ones, on the 136 runs that had ever failed.

| Cause | Change | Gain |
|---|---|---|
| Promises of nearby acceptors completed a quorum of round 2 before the votes of distant ones arrived | Round 2 proposes no sooner than two hops after its first vote | 94 to 85 |
| One surviving head had the decision, and its subtree was dead. A bare quorum waited up to 1 s for it | In a committee of up to 16, a late decision goes to every reporter | 94 to 79 |
| Several roles put the same decision into one datagram up to four times | It is sent once | 94 to 87 |
| The budget refused a report, which was then never sent | It is sent in the next slot | 94 to 83 |
| A coordinator that had no proposal kept its own promise until its timeout | It joins round 2 at the second promise | 94 to 90 |
| The draft that unlists dead coordinators went only to those coordinators | It goes on to the first round that it leaves a majority | 65 to 58 |
| The wait limit ended just before the previous gathered ballot was decided | Any vote prolongs it | 65 to 63 |
| On declared narrow links, crashes stretched the rounds, which postponed the roster that ends the lateness | Up to 32 controllers do not stretch for the first 12 late slots | 61 to 48 |
| Each slot of a backlog needed a reproposal to reach a quorum | In a backlog, round 1 addresses the whole of a committee of up to 16 | 43 to 29 |
| A proposal at `CollectLimit` arrived after the timeout of acceptors whose clocks were ahead | Round 1 ends 8 ms later | Traced in campaign run 8300419 |

On 500 new runs, 71 failed before and 24 after, and the valid time rose from 96.3% to 97.0%. That predates the restriction in the first row below.

- **Tests:** `rounds/late_slots_test.go`, `schedule/crashes_test.go`, `TestAnnouncerSendsTheDecisionToEachReceiverOnce`, and the scenario `promises-overtake-votes`. The longer wait limit has no test of its own.
- **Cost:** round 2 starts 8 ms later if no proposal arrives. A late slot of a small committee takes up to 15 more datagrams for each announcer and coordinator.

### A round that was shorter than the broadcast

- **Cause** (6003227, without any fault): with few acceptors and many narrow links, the broadcast takes longer than a round. After a proposal at `CollectLimit`, round 2 timed out while the decision was under way.
- **Fix:** a round lasts at least for the votes and the broadcast. 12 of 12 reduced runs failed before, and none after. A later repetition of the vote had changed nothing.
- **Cost:** on such networks, each round that a crash adds is as much longer.
- **Test:** `TestLateRefusalWithASlowBroadcastIsDecidedInRound2`.

## What failed

| Variant | Result |
|---|---|
| Lateness alone sends the decision to all reporters on narrow links too | 30 controllers on 64 kbit/s failed after an outage in 8 of 30 seeds, against 0 of 60 with the restriction. That costs about 5 crash runs in 1,000 |
| Promises go to all acceptors, to align their rounds | 94 to 94, and less valid time |
| No abandonment; also no limit on the open slots | 94 to 92, and to 89 |
| Small committees gather for several slots under tight budgets | 61 to 56, but more rounds and less valid time |
| Votes also go to the proposers | 43 to 44 |
| Refused decisions and proposals are sent in the next slot | 43 to 42 |
| A hop more in each round; a proposal prolongs its round; a draft for the oldest open slot | Within the noise |

## What remains

`crashes-beside-long-links` in testdata/known is the expected failure.

- With nearly t crashes on links of 128 kbit/s or less, or of 50 ms or more, the backlog can still reach the stall or the wait limit. The slots that it skips are left to recovery.
- Some acceptors promise round 1 just before the prepared ballot arrives, and a bare quorum then needs round 2. Counting both ballots together would end that, but changes the safety argument.
- Campaign run 5014984 passes now, but no change addresses its trace: a stall that outlasts the restarts that caused it.
- In an earlier trace of 6003227, one coordinator got the previous decision 65 ms before the others, and the acceptors stopped waiting for a match.
  Of the other listed runs, 5004440 is a backlog on 64 kbit/s, and 5016372 is traced below. Seven of the 15 had passed before these changes only because the draws had moved. None of 600 new campaign runs of up to 70 controllers failed.

Campaign run 1201371 (`--max-controllers 16`) is the first case, and `restarts-beside-maintenance` in testdata/known. On 128 kbit/s, three of five sites enter maintenance, and the other two restart.
Those two still hold the roles, but may not propose yet. Four slots in a row so took four rounds and 500 ms each, one after the other, and the next was overtaken and left to recovery. It fails with 23 of 40 seeds.

Campaign run 4601317 is another stall that outlasts its restarts, on fast links, and `5d674567` fails it too. One of seven sites is paused while `coordinator_chain` kills coordinators, so more than t are down.
Once all run again, three acceptors send their promises to other coordinators than the remaining four. Those four are a bare quorum, and an uninformed acceptor makes a coordinator require a further promise.
Nobody proposes for 1.5 s more, and slot 56 is decided in round 9. With only those two faults, 2 of 100 other seeds fail, which is too few for a scenario in testdata/known.

### Under a stride

`planFirstReport` waits only while the slot before is running, and under a stride that slot runs no instance. So an acceptor can promise round 1 just before the previous instance's decision, and then refuses the prepared ballot.
`promise-precedes-the-previous-instance` in testdata/known shows it. Waiting for the previous instance was tried, and **not kept:**

| Runs | Before | After |
|---|--:|--:|
| A round too many, in 800 generated runs with t crashes | 7 | 4 |
| Any failure, in those runs | 56 | 54 |
| `late-decision-implies-slots`, 40 seeds | 15 | 12 |

The totals do not differ significantly, and two of those 12 seeds are among the three that CI runs. That scenario passes by the luck of its seeds.
Most failures are of another kind: in six traces, later slots had overtaken the open one in a backlog, and it was left to recovery. That needs a fix first.

Of 500 generated runs without a fault, 7 had a slot open after 1.5 s, all on links of 100 ms. In the one trace, the stride had just fallen, so the slot began about 1 s late, and then took two rounds.

### After an overload

Later campaigns added these runs. Most slots that they decide take two rounds, but many slots start late, and some are left to recovery. 82000052 was [N302](n302-round-1-omits-a-running-acceptor.md).

| Seeds | Trace |
|---|---|
| 82000699, 81002181 | Links that `init` would refuse return to 64 kbit/s at slot 279. Their queues of 1.4 to 2 s drain slowly, because the regular traffic nearly fills them. In the first, one site still had 1.1 s after 20 slots |
| 84007038, 5016372 | The links are fast again, with queues below 20 ms, but the roster and the backoff still give the timeouts of 64 kbit/s. One missing vote then costs three slots. In the second, one acceptor of a bare quorum ended round 1 about 600 ms after the others |
| 84003466, 84003330 | A backlog from the faults, behind queues of up to 250 ms on 64 kbit/s. Only the decisions and the queues were read |
| 81001360 | 22 sites on 64 kbit/s with t = 10, and no recent fault. The prepared ballots follow each other, and each takes about 1.2 slots, so the lag grows until slots are skipped |
| 9500279 | Three of seven sites crash on 64 kbit/s: the first cause above |

Five changes were tried on the networks of the four seeds whose overload ends at slot 279, with 20 s of overload, no other fault, and 50 seeds each. None was kept.

| Variant | Failed runs of 200 | Valid time |
|---|--:|--:|
| None | 80 | 57.0% |
| Round 1 addresses all listed acceptors while the rounds are stretched | 83 | 55.8% |
| Stretched rounds wait at most four slots for the previous slot | 101 | 54.2% |
| No stretch once the own link is measured at twice the roster's rate | 94 | 56.1% |
| No stretch without a measured slowdown, outside a stall | 95 | 56.5% |
| No catch-up of gaps while slots are late | 81 | 57.1% |

`backlog-after-an-overload` in testdata/known is the expected failure. It fails with 19 of 20 seeds.

**No proof shows that f+2 is impossible for n < 3f.** With one coordinator per round, f crashes stop at most f rounds, so round f+1 proposes and round f+2 decides, for any n > 2f.
The 5 rounds at n = 5 and f = 2 are a cost of needing two equal proposals among three coordinators. That design keeps a single crash from costing a round at all, and was not changed.
Only for t = 0 is t+1 impossible by definition, since a slot without faults takes 2 rounds.

The [stride](../stride.md#late-decisions) has the later rates.
