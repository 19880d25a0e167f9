# N1010: a tripped feeder counted as shed after a restart

**Found by** a model tester of the fixes of N917 to N919 and N993, which had caused it. On real processes, 10 MW were off for an order of 15 MW, and the fleet view showed no shortfall.

- **Cause:** an open feeder that can explain a witness's load was taken for one that a command had opened. A rise then selected it, and counted it as shed, although protection had opened it.
- **Fix:** such a feeder counts as left open. It is stranded and skipped until it reports closed.
- **Option:** undoing those fixes would have hidden open feeders from the totals again.
- **Cost:** the trip shows as stranded load. If a command had opened the feeder, others replace it.
- **Test:** repro/feeders/tripped_feeder_counts_as_shed_after_restart.py. The seven cases of the tester's script passed once each.
