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

## Open

The last campaigns failed 1 of 5,000 runs from seed 20000 and 3 of 5,000 from seed 25000.

- **Clock skew of 4 ms costs a round** (27648, 28784, 28872; promise 3). The collection deadline allows 3 ms for skew and
  handling, so offers from a late clock miss it. With 2 ms more, all three pass, and 0 instead of 2 of 60 seeds of the
  last scenario fail. It raises the storm's p99.9 from 127.0 to 128.9 ms, and is not applied.
- **Fast drift without a clock majority** (20944: n = 3, one controller dead, another drifting by 1.5%; promises 3 and 4).
  After its wall clock is corrected, the controller's stale frame refutes it, so no new majority forms. It runs on
  the frame's time, and applies outputs up to 90 ms early. The drift is far above the assumed 100 ppm.
- **Rounds of an old slot overload a coordinator** (22011 without its `link_overrides`, slot 7). After the start, 27
  reports for round 20 of an open slot and 56 for the present one make 105 datagrams against a budget of 96.
- **The roster can regress** (8970), as described above. No promise breaks, but 3 of the 6 slots after the crash took 3 or 4 rounds.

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
