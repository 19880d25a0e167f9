# N981, N983 and N984: the reply to an order or a release misstated the stranded load

Found by a model tester of the replies and alerts, on real processes with a feeder table.

| ID | How it showed | Cause |
|---|---|---|
| N981 | A lower order raised `STRANDED` for healthy breakers, in 12 of 12 replies | The reply had the total with the closing load |
| N983 | The reply to a release had no balance, while an inhibited feeder kept 8 MW off | It had only the absent sites' load |
| N984 | It had 5,000 of 8,000 kW, without a flag | The witnesses' answers after 1 s were dropped |

**Fix:** both commands use `fetchStrandedLoad`. Its figure is the larger of the measured stranded load without the closing one, and the absent sites' load. A sum could count a site twice.
The reply precedes the breakers' movement, and the totals count an inhibited open feeder as shed until the window leaves it. So the reply has `stranded_incomplete` while further load is open in a fall, or the totals are outdated or lack a site.

**The range:** at the time of the reply, a run in which a breaker will stick and one in which it will close are equal, so no exact figure exists yet. The reply therefore has the upper bound too, as `possibly_stranded_kw`:
the open load that the output does not need. On real processes, N983 now gives 0 to 8,000 kW and then 8,000 kW, and N984 gives 5,000 to 8,000 kW.
Totals that are outdated, lack a site or precede a rise give no upper bound. The last case had no flag either: a release directly after an order.

**Options:** the first attempt set the flag only for missing answers, and left the first reply in N983 without any sign. Waiting for the totals to settle would give exact figures, but delays the confirmation of a release by up to the breaker timeout. It was not built.

**Cost:** the reply to a healthy release or lower order has the flag too, and the CLI prints `NOT FINAL`. With absent sites, the reply to an order during a fall waits up to 1 s for their witnesses.

**Tests:** `TestCommandReplyHasKnownStrandedLoad`, `TestReleaseDirectlyAfterARiseStatesNoUpperBound`.

## N1141: a fall while the breakers open

- **Found by** a model tester of that fix, on real processes. An order of 10 MW followed one of 20 MW within the breakers' travel. Its reply had no balance, and 8 MW became stranded.
- **Cause:** a fall removes no pending feeder from the window, so the totals had the new output and no closing load. Only those two showed a fall.
- **Fix:** a fall from the output before the command counts too. The upper bound then includes all pending load.
- **What remains, by reading:** a repetition of the lower order within the same travel is no fall, so its reply has no such bound.
- **Test:** `TestFallDuringAnOpeningBoundsTheStrandedLoad`. The tester's script gets a bound at delays of 0, 300 and 600 ms.
