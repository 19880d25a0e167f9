# Bugs found by the campaign

All figures are simulated. A seed is a run of `gridpact campaign --seed SEED --slots 1`; an engine change can move a
failure to another seed. The starting point was 12 failures in 5,000 runs from seed 5000. No run had a split decision.

## Fixed in the engine and storage

**A horizon read stopped for 3 s** (8632, 8695, 9658). Restarted acceptors held leases but did not vote, and a slot
took 3 rounds. The first guess was that the checker counted them as recovered too early. The trace showed the gap to be
exactly one probe timeout: the next survey is due at the instant at which the previous read times out, the expired read
suppressed the new one, and was then dropped. It is now dropped first. After an outage of a quorum, the first decision
comes within 2 slots instead of up to 13.

**A returning controller divided the coordinators** (80 with `--max-controllers 40`, and 6 of 1,500 runs from 20000; visible only after the change
of f below). Coordinators did not wait for an unlisted child of the root, so its offer reached some before they proposed
and some after. They now wait for it until the collection deadline, which is the cost in a small cluster with a dead
controller. At n = 1,000, `slots.csv` of 200 calm and 200 storm slots was unchanged.

**Acceptors ended round 1 during a refusal** (20252, 20323). Coordinators wait one more round trip before they refuse,
but the acceptors' early timeout did not. Both now use `getRefusalDelay`.

**Gathered rounds sustained themselves** (22011: n = 85, t = 25, 512 kbit/s, 10 ms, no fault). The cluster never finished
warm-up, in 4 of 7 seeds tried. In a gathered round 1, the offers queued behind 56 reports until 68 ms, but coordinators
timed out at 42 ms with three different values. The slot ended in round 3, after the next had begun, which was then
gathered too. The deadline now grows with the reports received; 10 of 10 seeds start. The storm's latency is unchanged.

**A corrupt decision was never refilled** (23181). Storage reported each slot's corruption once. A torn write had damaged
the slot's details, so a later bit flip in its decision went unreported. A report with another cause now counts.

## Fixed in the lab

**A slow sync outlasted its fault** (5222, 5654, 5982, 7570, 7839, 7850, 9000, 9871). A 300 ms fault started a sync of
2 to 3 s, and the history ended the fault after 300 ms. The simulator now records the end when that sync completes or
the process dies. A test pins the number of slots that the round check skips.

**f came from marks, not from the roster** (8970). The checker dropped a dead controller from f for good once a mark had
counted it out. But a slot that is proposed before its predecessor is decided can carry an older roster, which lists the
dead again. Decision events now name the unlisted controllers, and f uses the roster that chose the coordinators. This
is stricter in two cases: while marks still wait for an unlisted controller, and for a restarted, unlisted controller
that holds the previous decision. One without it still counts in f, as before: it offers to the wrong coordinators
(20313), with the effect of a crash during a send.

## The first 10 million slots

Seeds 100000 to 124999 failed 7 of 25,000 runs. None split a slot, lost a decision or made a false mark.

| Seed | Symptom | Cause | Outcome |
|---|---|---|---|
| 120383; earlier 27648, 28784, 28872 | Round 3 without a fault | 4 ms of skew between a top-level relay and a coordinator | The allowance is now at that hop. The storm's p99.9 rose from 127 to 129 ms |
| 104219 | A count flagged complete was 4 too high | A second clock jump reset the first exact slot, while the window held counts from a wrong time | Fixed |
| 114864 | 97 datagrams against a budget of 96 | Probes reached an acceptor in its turn as coordinator | Probes avoid such members |
| 107005 | A mean of 10n datagrams | The certificate arrived just after everyone had asked for it | The pull moves up to a hop later |
| 119570 | Round 3 with f = 0 | A recovering controller crashed again in mid-send, and the checker counted it as already down | Checker corrected |
| 119220 | A mean of 8.7n datagrams, against the checker's 7n | As 107005, on a link of 15 ms and 1% to 2% loss | Open. Not pulling would let outputs differ for a slot |
| 110775; earlier 20944 | A fenced controller applied 50 to 90 ms early | It took its time from an acceptor whose oscillator drifted by over 1% | Open. The assumption is 100 ppm |

## The next 20 million

Seeds 200000 to 224999 failed 7 runs, and after the first fix below, seeds 300000 to 324999 failed 1.

| Seed | Symptom | Cause | Outcome |
|---|---|---|---|
| 203256, 206918 | A controller still lacked a decision 100 s after the faults | Scattered corrupt slots were refetched at one per slot | Fixed |
| 210877, 223962, 208561 | 97 to 120 datagrams offered to a link with a budget of 96, just after a start or restart, in clusters of 85 to 195 | Late rounds of an open slot, 10 or 11 slots old, reported to a controller with a duty in the current slot | Fixed, below |
| 220934 | Round 3 with f = 0, three slots after 12 of 16 controllers restarted | All three announcers were down when the draft was sent, so nobody could pull the roster from them | Fixed: the proposer repeats a draft that prefers none of them |
| 210022 | Round 3 with f = 0 | A controller kept the time of a frame from a drift of 0.8% | Open; outside the assumptions |
| 311261 | 6 rounds at n = 7, f = 3 | The rotation returns to dead controllers, as the exhaustive search predicts | Documented |

Also open: a slot that follows a late one can decide an older roster again (8970). No promise breaks, but 3 of the 6 slots after that crash took 3 or 4 rounds.

## Late rounds in small clusters

Below about 180 controllers, the rotation of an old slot's rounds reaches controllers that coordinate or certify the current slot. The test case has
85 controllers, t = 29 and a budget of 96, and 40 restart after 0.3 s or 2 s. The counts are seeds of 60 with a link over its budget.

| Option | 0.3 s | 2 s |
|---|---|---|
| None | 25 | 30 |
| Slots that were open during a stall get no late rounds. It passed the three seeds, but most collisions need no stall | 24 | 27 |
| Acceptors do not report an old slot to a controller with a root duty. **Chosen** | 0 | 3 |

The three are still open, with 97 to 100 datagrams. In the one traced, two old slots chose the same coordinator.

**A permanent outage** (411430, also on the engine before these changes). With 61 controllers, round 6 of a slot has coordinators of the slot two later. Their
links overflowed, so that slot also ran to round 8, and so on; no decision was recent enough for a lease, and none old enough for a stall. The rule above first applied from an age of
three slots, and now from two. Of 102 combinations of size and budget, 2 never recovered from a slow disk before, and none after.

**A late proposal missed its quorum.** A sweep of 240 coordinator chains, run to check that the rule costs no rounds, found 5 chains of 28 that only closing decided.
An old slot may use 60 of 96 datagrams, and with 28 of 65 acceptors dead, 32 of those reached a live one. Reporters now come first whenever the budget cuts a
broadcast. All 240 are then decided, in at most 13 rounds.

Seeds 410000 to 413999 (1.6 million slots) failed 3 runs: 411430, and 412407 and 412627, in which a controller applied 64 and 84 ms early under drifts of 0.5% and 0.9%.
Those two resemble 110775, lie outside the assumptions, and were not traced to the end; 412407 passes on the earlier engine. After the last fixes, seeds 420000 to 423999 failed none.

## Review of earlier test changes

| Change | As strict? | Action |
|---|---|---|
| Mean cost limit 7n + 4p + b | Stricter | None |
| Slot cost limit from 10n + 8p to 20n + 8p + b | No: it allowed a repair where nothing needed one | Without loss or delay the limit is 10n + 8p + b, which held in 2 million slots. The original test case of 405 datagrams is back. The term b remains a relaxation |
| Ingress budget only without loss or delay | No, but no promise covers it, and `over_budget_slots` counts every case | None |
| Clock tolerance of about 80 ms around a clock fault | No, but round trips cannot reveal less. It stays 10 ms otherwise, and a test rejects 100 ms | None |
| Drift test from 10% to 100 ppm | No: nothing tested any more that drift fences a controller | The 10% case is back beside the new test, and passes |

`TestCampaignFailsWhenEveryDiskLosesSyncedData` shows that the campaign can fail: it adds the loss of all disks to
scenarios that pass, and expects a lost decision, reduced to that one fault.

## The last 20 million

Seeds 600000 to 624999 failed 6 runs at `32c1188`, all on cost (`latency.md`, "Needless pulls on slow links"). 615053 and 618413 offered 101 datagrams against a budget of 96, in clusters of 97 and 92
after a restart of nearly everyone. After the fix, seeds 700000 to 724999 failed 8. None split a slot, lost a decision or made a false mark. We read their reduced scenarios, and traced none.

| Seed | Symptom | Faults |
|---|---|---|
| 709668, 721004 | Two valid outputs differed for 98 and 59 ms | Drift of -1.5% with a pause of 6 s, and of 1% on 20 of 62 controllers. Outside the assumptions |
| 722746 | An output changed 52 ms early | Drift of 1.2%. Outside the assumptions |
| 716302, 705527, 703620 | A mean cost 0.1% to 1.6% over the limit | None needed in the first two |
| 724984 | One slot 21% over the limit | Five restarts of everyone, with datagrams delayed by up to 4.6 s |
| 707510 | 99 datagrams against a budget of 96 | Five faults, at n = 287 |

## Mixed networks, holds and policies

The generator now draws standing proposals, gaps, releases, policies and, in half of the runs, a mixed network. On the engine of
9b27cf8, 80 of its first 200 runs failed, 23 of them on a lost hold. On the first version of the engine with components, by kind:

| Kind | First seeds | Observation |
|---|---|---|
| Collapse on links of 64 to 128 kbit/s | 246, 177 | One late slot left every open slot running rounds, and the queues never drained |
| An undeclared 50 to 100 ms at most acceptors | 120, 883 | A slowdown needed a timely decision to be agreed, and a timely decision needed the slowdown |
| A third round without a fault | 175, 794 | Two certifiers drafted equal rosters under different IDs; a coordinator on a long link proposed before any offer could reach it |
| An older slot applied after a newer one | 334 | A clock that stepped back lowered the floor of the search |
| Valid on the next slot's output, 100 ms early | 6992 | A short forward step moved the slot, and the step back did not |
| A refused slot that changes the output | 3168 | It derived from one acceptor's vote in a slot that recovery closed as refused |
| A change of `armed` without an event | 5136 | The lease started from its timer |

The seeds hold for the generator of that time, with `--max-controllers 40` up to seed 1,500 and 24 above. Three more kinds were
faults of the checker; see `output-checks.md`.
