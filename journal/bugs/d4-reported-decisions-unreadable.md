# D4: a power cut left reported decisions at no running controller

- **Found by** the fault campaign, and a model tester who reproduced the journal's open items.
- **Symptom:** with at most t staying down, 1 to 11 of 32 reported decisions read `pending` everywhere.
- **Cause:** histories were synced every 30 s, and votes alone prove a decision only to a majority plus t. One vote of a higher ballot also reset the count of equal votes.
- **Fix:** the API syncs the history before it reports a decision. An acceptor syncs each decision at once. Recovery counts votes per ballot, and one copy of a decision closes its slot.
- **Tests:** `TestReportedDecisionSurvivesAPowerCutOfItsReporter`, `TestDecisionsSurviveAPowerCutAfterWhichMaxFaultsStayDown`, `TestHigherBallotDoesNotHideAChosenValue`; repro/history/reported_decisions_unreadable.py, repro/history/decided_vote_hides_decision.py.
- **Cost:** by construction, 64 more bytes per vote, a second flush on acceptors in each slot, and up to one flush per slot on a controller that is read. The wear was not measured again.

| Option | Verdict |
|---|---|
| Sync every slot on every controller | Nine times the flushes on controllers that nobody reads, and the event loop would wait for flash storage |
| Only log with the next vote | Tried: the script still lost 1 of 32, the last slot |
| Also sync for a reader | **Chosen.** 0 of 32. Seed 9500920 still failed in the simulator, where the reporter stays down |
| Also sync a new setpoint at the acceptors | That seed passes. But steady and refused slots waited for the next vote, which is most of a slot |
| Sync every decision at the acceptors | **Chosen**, although it doubles their wear. See below |
| Report only once t+1 disks have logged the decision | Tried, and dropped. See below |

So one case remains: a slot whose decision no running controller has synced by the cut, if all its reporters stay down and fewer than a majority of its votes can be read. It is `pending`, never different, and returns with them.
With 20 other seeds, the scenarios of 9500920 and 9501423 each fail 5 times on bdbd3e2, and now never.

No rule for recovery closes that case. Of seven acceptors with t=3, two stay down. Three of the others show a vote for A, and two show none:

1. The absent ones voted for A too, and reported it.
2. The absent ones chose and reported B in a later round, with the two that show no vote, whose disks are old.

Only the last option above, a further exchange before each report, avoids the wait.

The status gave no reason for such slots while the cluster was armed. It now has `pending_reason`, with the recovery quorum: `TestStatusExplainsPendingSlotsUntilTheyAreClosed`.

## The last two options

We had assumed that the remaining case was rare. It was not. These are simulated runs that lose the last slot, with 11 controllers and t=4:

| Scenario | Sync a new setpoint | Sync every decision | Report after t+1 syncs |
|---|--:|--:|--:|
| A steady setpoint. All lose power at one random instant, and 4 do not return | 123 of 200 | 1 | 0 |
| The same, each at its own instant of one slot | 90 of 200 | 3 | 0 |
| Replica-group seed 1138, on other seeds | 25 of 100 | 0 | Not run |

Seeds 1138, 10551 and 10561 now pass. The test is `TestLastSteadyDecisionIsReadableAfterAPowerCutWithMaxFaultsDown`.

In the prototype of the last option, the three coordinators of round 2 divided t+1 acceptors and a few spares among them, and sent them the chosen value. Those synced it and answered the heads,
which announced the decision after t+1 answers. The schedule allowed for that, and the exchange counted as part of round 2. The known test then passed. With 1,000 simulated controllers, one run each:

| | Before | Prototype |
|---|--:|--:|
| `calm`, 300 slots: median decision, ms | 81 | 106 |
| `storm`, 300 slots: latest decision, ms | 106 | 140 |
| `emergency/step`: time to shed, ms | 250 | **500** |
| `emergency/step`: datagrams in the costliest slot | 7,615 | 12,934 |

The verdict no longer fits into its slot, so every change of the output comes a slot later. That alone would be a cost to accept. But 20 of the 123 acceptance tests failed, and some by other promises:
without a fault, slots exceeded the linear bound on datagrams, small budgets and f+2 rounds, and tight networks stayed fenced. The prototype was not tuned, and a complete one
would need the same exchange in recovery. Those failures stop load shedding, whereas a pending slot affects no equipment and is on a majority of the disks.

Two variants were only reasoned about. With a majority plus t equal votes no exchange is needed, but that is 64 of 67 acceptors, so the schedule must still allow for it.
Delaying only the API's report until the next decision needs no datagram, but no client would see a decision within 150 ms, nor the last one before a stall.

## A slow catch-up that the further syncs revealed

They moved the compactions of the vote log, and `TestHistoriesThatAreZeroedBetweenTwoStartsRefuseNoDecidedSlot` failed. A log restores only the slots in which its acceptor has voted,
and each of the hundreds of short gaps between them took a fetch of its own. With 4 of 15 lengths of that run, the history filled in 43 to 50 s, and 30 s are promised.
The first fetch of an old gap now also covers the missing ones among the 64 slots up to its end. All 15 take at most 21 s (`TestOneFetchCoversManyShortRunsOfOldSlots`).

## Campaign runs that still find a slot nowhere

In seeds 32000552 and 33000628, all controllers lose power during the broadcast of a decision, and two stay down. A minority of the votes can be read, and recovery lacks one answer.
Unlike in the case above, a controller that had the decision returns, without it. In the first run it is a head that had not logged it. In the second, the cut comes 0.7 ms after the decision, within its sync.

The checker takes every decision of an engine for a report, whereas the API syncs first. A build of the simulator that synced before each such event passed 33000628, and 60 seeds of 32000552's scenario, of which one fails otherwise.
So no client would have seen these decisions, unless an event stream had stopped waiting for a slow disk. The slot is `pending`, and its votes are on the disks.

The simulator stays as it is. A reader at every controller would keep power cuts from losing history, which the campaign should exercise. Recovery cannot be narrowed here either: in 33000628, the two absent acceptors, the empty disk and three old ones would be a majority for another value, within t=4.

Seed 88000900 needs no power cut. During a partition only one controller decided slot 175, and it is among the t = 6 acceptors that then stay down. Seven controllers restart after failed syncs,
so the remaining acceptors are no recovery quorum, and the slot stays `pending`. The run passes without those failed syncs and restarts (simulated).

## The cases that could be told apart

We had claimed that one logged decision and a majority of equal votes were all of them. That was wrong. In each of these, seven controllers lose power,
one or two stay down, and the running ones left a slot `pending` although only one outcome was possible:

| Case | Cause | Fix |
|---|---|---|
| A majority voted in one round, and one of them again in a later one | The later vote replaced the earlier | A vote keeps the set of its earlier ballots |
| One other acceptor voted in a later round | After the restart, adoption replaced every vote by a copy, before recovery could read them | A copy keeps that set too |
| The majority is divided over consecutive ballots | Votes were counted per ballot | They are counted per sequence of ballots with one setpoint |
| Recovery chose the slot, and only its leader logged that | Votes of a recovery ballot never counted, because their quorum depends on who had restarted | Such a vote records that its acceptor was intact |
| Slots with minority votes precede it | A promise holds 16 votes, or 768 bytes of states, and each attempt began at the same slot | Half of the repeated attempts begin at a random vote |

The tests are in `recovery_evidence_test.go`, and each case fails without the change. A slot's first vote has the same bytes as before, and the rounds have no further sync or message.
A repeated vote takes 8 more bytes on the disk. The set ends at ballot 63, which is round 62.

`TestExploreStoredVotes` compares the rules with what the readable votes imply ([sizes](../../spec/README.md#stored-votes)). They never close a slot with two possible outcomes.
Without adopted copies, they close every other one. With copies, 20 of 806 such groups stayed open among 3 acceptors, and none of 60 among 5, with fewer ballots.
In the seven that we read, a copy proves one unknown voter, who completes the majority. Counting that voter is unsafe in general: it can be a counted acceptor whose disk is old. [A later rule](#the-unknown-voter-of-a-copy) closes them.

The first version of that search let old disks hide only the last ballot. It called groups decidable in which an earlier hidden vote gives a second outcome.

| Other option | Verdict |
|---|---|
| Assume at most K old disks in recovery, as the output chain does | It would close every slot with 37 of 67 acceptors, but weakens promise 1 |
| Take a disk as current if it has passed the slot's rounds | Dropped on paper. It can still hide a later recovery, which chose a minority's vote of an absent acceptor |
| Count a majority for one setpoint in any ballots | Unsafe: a ballot between them can have another. Spin finds that (`BROKEN_BALLOT_GAP_IGNORED`) |

## The unknown voter of a copy

We first suspected that the 20 groups had one outcome only within the search's bounds. That was wrong: in each, a majority has voted, however many disks are old.
They are these ten, for each of two values. R is a vote that an intact acceptor cast in a recovery ballot, and parentheses hold the acceptor's earlier ballots.

| One disk | The other | Why the copy's voter is a further acceptor |
|---|---|---|
| No vote; R; or a copy of 2 | Copy of 2 (1) | Ballots 1 and 2 both belong to round 1, in which an acceptor votes once |
| 1; or R (1) | Copy of 2 | The same |
| R (2) | Copy of 3 | R follows all round votes of its acceptor, and lists them |
| R (3); R (1, 3); or R (2, 3) | Copy of 4 | The same |
| R (3) | Copy of 4 (1) | The same |

So a ballot that only copies show adds one voter to its sequence, if every counted voter's disk excludes a vote in it. Copies of both ballots of round 1 add two.
The rule closes all 20. `stored_votes.pml` checks it with any number of old disks, and finds a violation if that voter always counts.

The rule needs the copied vote to be durable. Promises already waited for its sync, but a `StateReply` did not. A crash could then remove one vote of the majority without a lost disk,
and t lost disks the others. We found that by reading the code; neither search models syncs. A reply with a round's vote now waits for a running sync, and a failed or stalled disk
drops it (`TestStateReplyReportsAVoteOnlyAfterItsSync`). A reply with a decided state does not wait.

The rule also needs each counted vote to list its earlier ballots, and released formats store none. A later review found that it then counted one acceptor twice,
and closed a slot for which no majority had voted. The migration now flags such votes, and no unknown voter counts beside one (`TestConvertedVoteAndItsOwnCopyAreNoMajority`).

The search had copied only the highest vote. Each acceptor now copies any, which gives 990 groups with one outcome. The rules close 988. The other two are one pair of disks, for each value:
a copy of 1, and a copy of 4 (3). They have one outcome only if at most one disk is old. `TestAmbiguousPromisesFollowTwoDifferentDecisions` runs the real acceptors and coordinators twice:

- In both runs, C votes for v in ballot 1, A for w in ballot 2, and B for v in ballots 3 and 4.
- A and C choose the value of ballot 5. With the promises of B and C, that is v. With those of A and C, it is w.
- C stays down. A returns without a vote, and B with that of ballot 3. Delayed messages make A copy ballot 1, and B ballot 4.

The guarantees allow those two old disks if more than t controllers have the decision, and a leader closes a slot from votes before it has asked them. So the slot stays `pending`.
These runs do not exclude a rule that first asks the witnesses, and then relies on at most t old disks. We did not build it: it must enumerate which disks are old, and it would be the only proof from votes that a further lost disk breaks.

## The limit

`TestSlotStaysPendingInTwoRunsWithEqualDisksAndDifferentReports` runs seven real engines with t=3 twice, and injects no message. Controllers 4 to 6 are cut off.

1. The other four vote for 5,000 kW. The first to count the votes report it, and all lose power.
2. Those reporters receive neither the value nor a vote. The other voters lose power at the same instant. The reporters and 4 to 6 are a majority, so they must close the slot, and report `refused`.
   Then they lose power, and 4 to 6 return with old disks.

Without the reporters, the controllers start at the same time, with files that are equal byte for byte. Both runs are within the fault assumptions, so any answer but `pending` breaks promise 1 in one.

The argument uses only three properties: a majority closes a slot while t are down, t old disks cause no split, and a voter syncs before it knows that a majority has the value.
So it is a limit of reporting after one exchange of votes, not of consensus as such. The further exchange above removes the third property, and doubles the time to shed.
Nothing is lost, no output depends on the slot, and `pending` is true. So the wait stays.
