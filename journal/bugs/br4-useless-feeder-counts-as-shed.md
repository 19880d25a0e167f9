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

Once all controllers have pruned that slot, a run with one long event and a run with two leave the same state everywhere.

## Until catch-up has the slot

The totals had 104 MW for an order of 96 MW in one sample. After a restart of the whole cluster they had 128 MW, and two further breakers opened for 2 s (both simulated).

**Cause:** the site reported its stored feeders as off at once, although it lacked slots since its stored output.

**Fix:** a site with open feeders that has missed slots asks its witnesses for their copies, by repeating the request for its stamp. A listed witness that still counts the load as off confirms the event.
Without that, the site's report is unknown until catch-up has the slots, for at most 10 slots after the action delay. It withholds the report from the witnesses meanwhile, or they would confirm its own statement.
After that time it reports the load, and the totals count it as an unknown site until catch-up ends. No message has a new field.

**First attempt, not adopted:** an unknown report whenever the history lacks such a slot. That stopped the fleet's corrections for 4 to 9 slots after each restart in an event, and without a bound for a slot that stays undecided.

**Not chosen:** reporting the load as stranded would shed it again after each restart of the cluster. Reporting it as unverified would keep other feeders open during a long catch-up.

**Cost:** one exchange with each witness after a return in an event. The first totals after a restart of the cluster come one slot later. Without a confirmation, corrections wait up to 2.75 s on the reference link; rises do not.

**Limit (by reading):** a witness confirms by its basis, or before its first decision by its stored copy. So in a restart of the cluster, a witness that has missed the release and starts last can confirm wrongly. Catch-up then corrects that, as before.

**Tests:** internal/protocol/feeders_missed_slots_test.go.
