# R2: deferred datagrams were counted in the wrong slot

- **Found by:** model testers of knowledge and of histories, against packet captures.
- **Symptom:** on 64 kbit/s links without a fault, 73 of 81 complete counts were wrong, by up to 8 datagrams. Random runs also showed 146 datagrams in a slot with a budget of 128.
- **Cause:** the pacer holds a datagram past the boundary so that an offer can overtake it, but counted and charged it in the slot that had admitted it. The simulator's links took that slot from the engine, so its checker could not see the error.
- **Fix:** a datagram counts in the slot in which it leaves. That slot's budget must admit it again, or it is dropped and counted as throttled. Two tests that asserted the old attribution now assert the new one.
- **Tests:** `TestDeferredDatagramsAreCountedAndChargedInTheSlotInWhichTheyLeave`; `reports/deferred_datagrams_miscounted` (0 of 81 wrong) and `reports/counts_in_wrong_slot` (0 of 121) in repro/.
- **Cost:** a deferred datagram takes budget in both slots.

## The remainder on a busy host

- **Symptom:** beside a test suite, `reports/counts_in_wrong_slot` still had 8 of 121 totals wrong. One audit run with 5 ms of host lag had 123 and 65 datagrams against the kernel's 122 and 66.
- **Cause:** the product, not the capture. A datagram counted in the slot of the clock read that began its engine call. A build that logged the clock around each send ran three
  clusters beside six busy loops on three cores. The one failing run had three datagrams a slot early, and the log had four bursts that crossed a boundary:
  in three, one send took 3 to 6 ms because the process lost the CPU, and the rest of the burst followed it. In the fourth, the engine call itself began 28 µs before the boundary, which needs no load.
- **Fix:** the node reads the clock before and after each send. A send that starts in a later slot is counted there, and charged to that budget. If one send spans the boundary, the process cannot know
  on which side the datagram left, so it names itself as uncounted. A send within 100 µs of a boundary waits for it, so that this is rare on an idle host.
- **Tests:** `TestDatagramThatTheHostSendsLateIsCountedAndChargedInTheNextSlot`, `TestSendThatSpansABoundaryLeavesBothSlotsUncounted`, and the script, which is unchanged.
- **Cost:** three clock reads per datagram. A send that spans a boundary makes the counts of two to four slots incomplete.

The kernel's transmit timestamps would resolve such a send too. They need a read of the error queue for every datagram, and were not built.

Under that load, the script failed in 8 of 12 runs before the fix, with 42 of 1,452 complete totals wrong. After it, none of 1,434 was wrong in 12 runs, and 18 more totals were incomplete.
