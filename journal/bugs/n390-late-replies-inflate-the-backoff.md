# N390: late replies inflate the backoff of clock probes (fixed)

- **Found by** a model that logged each clock frame in the audit's restarts of the cluster ([T6](t6-audit-does-not-pass.md)).
- **Symptom:** on a busy host, single sites have current decisions after 1.2 s, but are live only after up to 2.9 s.
- **Causes:** a site is live only once a frame proves its clock to be within the bound, here 37 ms. The first frames were wider, and the next attempt came late:
  1. A searching dependent probes every 32 ms until it has a reply. Up to six late replies arrived together, and each doubled the backoff, to 2 s.
  2. A retry had to be due at the start of its slot, although it is sent much later in the slot. So a backoff of 128 ms took 500 ms.
- **Fix:** all frames between two attempts count as one retry. An unverified dependent with a backoff below one slot tests at its probe time whether the retry is due. No rule of the verification has changed.
- **Cost:** the first retries come sooner, still at most one per slot. The same 3 of 300 campaign seeds fail before and after. N247's scenario fails with 3 of 10 seeds before and 4 others after, so its expected failure now tries ten.
- **Tests:** `TestRepliesToOverlappingProbesCountAsOneRetry`, in which the simulated wait falls from 2.25 s to below 0.5 s, and `TestWideFramesAreRetriedInEachSlotUntilTheBackoffExceedsASlot`.

Subtracting the wait in the socket from a round trip would narrow the frames. It was not built: that wait is measured on the wall clock, so a step could give a frame that excludes the true time.
