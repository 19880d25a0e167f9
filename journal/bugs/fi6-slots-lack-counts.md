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
