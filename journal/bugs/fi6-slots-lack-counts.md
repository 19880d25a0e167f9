# FI6: slots never got counts, without any fault

- **Found by** a model tester of the core, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| 5 to 15% of the slots on links of 100 ms | Controllers disagree on whether a slot is steady. One that had joined a round assumed that the certifiers had run it, and omitted the earlier counts | Within two periods of a steady slot, a controller states a slot's counts until their total has arrived |
| Some instances under a stride, on links that are faster than declared | A total was encoded against the roster of the next slot, which a controller can lack for a slot that the stride refuses | It is encoded against the roster of the round's anchor, which it names |

- **Tests:** steady_slots_lack_counts.py and fast_links_lose_counts.py in repro/history.
- **Measured:** simulated, 7 sites on 100 ms with staged proposals, three seeds of 400 slots: exact counts in 99.5 to 100% of the slots instead of 96.75 to 97.5%, for at most 0.1 kB more per slot.
  On real processes of a busy host, one run each: 3 of 240 and 0 of 340 slots lacked counts. Those 3 are not traced.
- **Not chosen:** voting on the flag. Coordinators derive it from their own marks, so round 1 would fail whenever they differ.
- **What is left:** a slot that its successor overtakes gets no counts. Keeping its total with `rounds` 0 was tried and undone, because that figure is false ([N47](n47-complete-counts-differ-in-rounds.md)).
  `TestKnownIssueOvertakenSlotLacksCounts` shows it.

## Totals that missed one group's verdict

- **Found by** steady_slots_lack_counts.py itself, which failed on busy hosts. In 8 parallel runs, 5 lacked the counts of 1 to 7 slots, always at the four sites of one group.
- **Cause:** a certifier offers a total once. A head that had already issued its verdict kept the total, and sent it only with a newer certificate. A controller also ignored
  the totals of a verdict if it held another one of that slot, and a head dropped all beyond the eight that fit.
- **Fix:** the head offers such totals to its group's next head, for up to 32 slots. A controller stores the totals of every verdict.
- **Not chosen:** a second verdict for totals alone, which costs a datagram to every site. A repetition by the certifiers, which cannot tell that one group lacks a total.
- **Measured:** 0 slots without counts in 10 parallel runs on three busy cores. Simulated, with pauses of 10 to 250 ms: 0 in 16 runs of 600 slots; three of those had lacked 4 to 10.
- **Cost:** one datagram per head and late total. Under a stride, nothing is passed on.
- **Test:** `TestShortPausesCostNoCountsOfSteadySlots`.

## Missing counts read as 0

- **Found by** a model developer, by reading. For a slot without a total, `/v1/slots` and `slots --format json` gave 0 datagrams, bytes, calls, rounds and hops, and named nobody as `uncounted`.
  That states that all controllers together sent nothing. `/v1/history` gave 0 too, although its absent value is -1. CSV, tables and pages were correct.
- **Fix:** those figures are `null`, or -1 in a row. `client.Counts.IsKnown` distinguishes them from a real total of 0 datagrams.
- **Cost:** a JSON client must accept `null` there. The Go client decodes it as 0, as before.
- **Tests:** `TestSlotReplies` and `TestHistoryReply`, which had expected the zeros; `TestTotalOfZeroDatagramsIsNotNull`.

## The slots of an outage (T5, open)

An acknowledgement has room for the counts of four slots, and states only those back to the last multiple of four. Stating all four whenever an earlier slot was late and lacks its total
left 100 slots without counts instead of 135, in 24 simulated outages of 2 s on 21 sites. It was not kept: a longer outage needs a further message that names its slots.

## An instance whose last slot is silent

- **Found by** a model review, with the audit's `stride-counts` on 15 to 25 real processes. After each of 7 repairs of the links, 3 to 5 instances of the remaining stride had no counts.
- **Cause,** traced in the simulator: each instance then ends within its first slots, so nobody sends in its last one. `takeTotals` takes 0 datagrams in the slot before the anchor for a statement without counts, and drops the totals of all four slots.
- **Tried:** without that condition, the test's slots have their counts, and two audits of 15 and 25 real processes pass, with 1,012 slots under a stride. The condition before it already rejects a statement that counts nobody.
- **Fix:** the condition now holds only for a statement without earlier slots. The audits were not repeated with this form.
- **Cost:** the verdicts carry those totals.
- **Test:** `TestInstanceWithASilentLastSlotHasCounts`.

## A corrected clock

A controller whose clock had stepped back by over 32 s stayed uncounted for 32 s, although it had cleared the counters of those slots. It now counts from the next slot
(`TestControllerIsCountedAfterALargeCorrectionOfItsClock`). After a shorter step, it is still named as uncounted in the slots that it passes twice.
