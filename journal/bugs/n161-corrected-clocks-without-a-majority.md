# N161: corrected clocks stayed fenced until their frames expired

**Found by** the campaign with permanent kills, seed 71000223. All runs here are simulated.

**Symptom:** one of 7 acceptors is down. The oscillators of three others run 1% fast for 7 s, and their time source then removes the 74 ms. They stayed fenced for about 65 s. The other sites served.

**Cause:** a frame follows the monotonic clock, so it keeps the drift and refutes the corrected wall clock. An acceptor withheld a refuted clock from all reads, its own too. The three others are no majority, so nobody got a new frame.

**Fix:** an acceptor counts its withheld clock in its own read if it completes a majority within 12 ms, and each of the others states that it holds a current frame.
Those frames do not refute their holders' clocks, so the new frame is as close to them as any other. The statement is a `Validity` above 0 in the reply, which earlier builds neither send nor read between acceptors.
It is sent only to an acceptor whose wrong clock the roster records, so other replies keep their size.

**Not chosen:** counting every withheld clock. After a wrong step of a majority, an old and a new frame would verify different times.

**Measured:** 20 of 20 seeds ended with fenced sites before, and none after. Outputs are valid for 97% of the run, against 62%.

**Left:** the wait remains while nothing is decided, or while the others run an earlier build. Until the new frames are measured, some slots take a third round, in 11 of 20 seeds; before, in all. That is T1, and `corrected-clocks-without-a-majority.yaml` shows it.

**Tests:** `TestWithheldClockCountsOnlyBesideAgreeingAcceptorsWithFrames`, `TestCorrectedClocksAreVerifiedWithoutAMajorityOfOtherAcceptors`.
