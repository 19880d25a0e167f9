# BR4, N706 and N707: a feeder counted as shed on outdated evidence

Found by model testers of the feeders and of the gateways, on real processes. In each case an order opened nothing useful.

| Trigger | Cause | Fix |
|---|---|---|
| A feeder was still open from an earlier event | Its latch was used again | A breaker timeout after 0 kW it is left open: skipped, stranded and stored |
| An exporting or tripped feeder after a restart | No reading meant no meter | The site stores that the feeder is idle, and skips it for 30 s after a start |
| N706: a gateway failed after `close` | Its last position confirmed the next `open` | Only a position from a breaker timeout after the `close`, or after the closing, does. The first fix took any later one; the campaign found that in 2 of 500 runs |
| N707: the load preceded the position | A reclosing discarded any load | It discards only a load of about 0, or one older than 3 s |
| The load changed between the selection and the opening; 9 of 2,000 campaign runs | The latch was that of the selection | A closed breaker's reading replaces it until the command, and after an earlier `close` |

**Tests:** site_test.go; in repro/feeders, `open_feeder_counts_in_next_event`, `restarted_site_opens_exporting_feeder`,
`report_before_close_confirms_next_open` and `load_before_position_opens_exporting_feeder`.

**Cost (derived):** a write of `open-feeders` whenever a feeder begins or ceases to export. A feeder that is selected again before its breaker has
moved waits for its gateway's next report, and is replaced meanwhile.

Deferring all feeders after a start was rejected, because nothing would be shed after a restart of all sites.
An export that begins during the restart cannot be told from an unchanged load.

## A site that is absent from one event into the next

It counted its open feeders in the next event, even one that a crew had closed while its gateway was down: 8 MW were off for 16 (measured).

**Fix:** a witness records a slot with an output of 0 that has not listed the site, and tells the site at its return. The feeders from before that slot are left open.

**Tests:** `TestFeederOfASiteThatMissesTheEndOfAnEventIsStranded`; repro/feeders/site_down_between_events_counts_feeder.py.

**Cost (derived):** up to 5 bytes in a `Witness` message about such a site. Its feeders stay off beside their replacements, also after a short dip to 0.

An event number in the decided state was rejected, because it would add bytes to every slot of an event.

## All three witnesses have missed the release too

This was listed as a limit, but the runs differ: the other controllers' history has the slots with an output of 0.

**Fix:** the site takes such a slot from its catch-up, if that follows its stored output. After a lost disk, only slots since its first decision count.

**Test:** `TestReleaseThatAllWitnessesMissStrandsTheOpenFeeder`.

**What remains:** the feeder counts as shed from the site's return until catch-up has fetched that slot. Once all controllers have pruned it, a run with one long event
and a run with two leave the same state everywhere.

**Cause of the rest:** the site reports its stored feeders as off at once, although it lacks slots since its stored output. A witness's `ReleaseSlot` of 0 does not say whether it has seen those slots.

**Attempt, not adopted:** the site's report is unknown while it has off load and its history lacks such a slot. That removed the symptom in the engine's tests.
But an unknown report stops the corrections of the whole fleet, after each restart in an event: for 4 to 9 slots there, and without a bound if a slot is pruned or stays undecided.
A usable fix waits only if no witness has seen the slots, which needs a new field in `Witness`.

**Expected failure:** `TestFeederOfAnEarlierEventIsNotShedBeforeCatchUp`. The totals have 104 MW for an order of 96 MW in one sample of 250 ms (simulated).
