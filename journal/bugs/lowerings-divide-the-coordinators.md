# Lowerings in offers divide the coordinators

- **Found by:** the fault campaign, seed 20036. Simulated.
- **Symptom:** when dozens of sites end their requests in one slot, its first round fails without any fault, and round 3 decides.
- **Cause:** each merge of offers truncated the lowerings, although a later offer can join two runs and so make room. Coordinators that got the same offers in different orders kept different sites. That was harmless while only disarmed sites offered lowerings.
- **Fix:** the merge is exact, and only the encoding and the decision truncate, as for a census.
- **Cost:** none in bytes.
- **Test:** `TestLoweringsMergeAlikeInAnyOrder`. The campaign's run has no violation any more.
