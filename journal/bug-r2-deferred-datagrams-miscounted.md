# R2: deferred datagrams were counted in the wrong slot

- **Found by:** model testers of knowledge and of histories, against packet captures.
- **Symptom:** on 64 kbit/s links without a fault, 73 of 81 complete counts were wrong, by up to 8 datagrams. Random runs also showed 146 datagrams in a slot with a budget of 128.
- **Cause:** the pacer holds a datagram past the boundary so that an offer can overtake it, but counted and charged it in the slot that had admitted it. The simulator's links took that slot from the engine, so its checker could not see the error.
- **Fix:** a datagram counts in the slot in which it leaves. That slot's budget must admit it again, or it is dropped and counted as throttled. Two tests that asserted the old attribution now assert the new one.
- **Tests:** `TestDeferredDatagramsAreCountedAndChargedInTheSlotInWhichTheyLeave`; `knowledge/deferred_datagrams_miscounted` (0 of 81 wrong) and `history/counts_in_wrong_slot` (0 of 121) in repro/.
- **Cost:** a deferred datagram takes budget in both slots.

A datagram leaves, for this count, when the engine hands it to the host. A host that is late at a boundary can still pass it to the kernel in the next slot: one audit run
with 5 ms of host lag had 123 and 65 against the kernel's 122 and 66. A random driver that goes by timestamps, which include the expected time in the link's queue, saw
shifted counts in 18 of 22 runs on a starved host, and in 0 of 3 runs of 9 controllers on cores of their own.

**Still open on a busy host.** repro/history/counts_in_wrong_slot.py passed in three runs after the fix, and in a fourth, beside a test suite, had 8 of 121 totals wrong: datagrams were counted in the neighbouring slot.
The fault driver and the audit show the same under host lag. The probable cause, which is not traced, is a process that is descheduled between its clock read and the send.
