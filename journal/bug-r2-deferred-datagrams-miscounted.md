# R2: deferred datagrams were counted in the wrong slot

- **Found by:** model testers of knowledge and of histories, against packet captures.
- **Symptom:** on 64 kbit/s links without a fault, 73 of 81 complete counts were wrong, by up to 8 datagrams. Random runs also showed 146 datagrams in a slot with a budget of 128.
- **Cause:** the pacer holds a datagram past the boundary so that an offer can overtake it, but counted and charged it in the slot that had admitted it. The simulator's links took that slot from the engine, so its checker could not see the error.
- **Fix:** a datagram counts in the slot in which it leaves. That slot's budget must admit it again, or it is dropped and counted as throttled. Two tests that asserted the old attribution now assert the new one.
- **Tests:** `TestDeferredDatagramsAreCountedAndChargedInTheSlotInWhichTheyLeave`; `knowledge/deferred_datagrams_miscounted` (0 of 81 wrong) and `history/counts_in_wrong_slot` (0 of 121) in repro/.
- **Cost:** a deferred datagram takes budget in both slots.
