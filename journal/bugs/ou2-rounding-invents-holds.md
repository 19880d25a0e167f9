# OU2: rounding gives a hold to a site or a source that had none

- **Found by:** a model tester of the documented limits, on 24 to 390 real processes.
- **Symptoms:** an idle site that failed in a mass raise kept the load shed until `release --absent`. Restarted sites waited for a source that they had never used. With 17 inheriting sites, the output did not fall at all.
- **Causes:** too many scattered sites became "all sites". Merged bounds got the union of their sources. A census that could not name all inheriting sites lowered no bound.

## Fix

- Rounding merges only bounds with the same sources, and no timed one with a permanent one. The sets of sites stay exact, as lists or bitmaps. A mass raise applies only to the sites that have a bound for its sources.
- A raise that does not fit waits, and so does its reply (`shedding/capacity.go`). The raises of the k highest holds come first, so no rise waits.
- A census ranks the k highest inherited bounds, which limits the sites that it cannot name.
- A hold that is offered without a raise, after a missed release, no longer gets the sources of other sites.
- The lists of starting sites, and the deferred raise of all sites, are gone.

## Keeping the rise prompt

All figures are simulated. In `emergency/step` on the `tiered` links and in `emergency/rise`, 950 of 1,000 sites ask at once. Before, both shed within 251 ms, with every slot on time.

| Attempt | Result |
|---|---|
| The whole bitmap in the first slot | `step` shed after 500 ms: the longer decision was overdue, so sites pulled it |
| 52 bytes of new holders in each slot | `step` shed after 251 ms, but `rise` after up to 500 ms |
| New holders wait while the floor rises | Both within 251 ms. Two later slots of `rise` took up to 202 ms |
| 31 bytes in each slot, and one value for all holders | One of 3 seeds had late slots, when the growing set changed from a list to a bitmap |
| A bitmap for the dense part of a set, and a list for the rest | All slots on time, with 3 seeds |
| Relays name one of many holders, and ask for its raise at all | 296 sites that write in each slot at 128 kbit/s: 99.6% valid outputs instead of 95.0% (5 seeds; 100% before the fix) |
| Pacing from 65 sites on slow links, not from 161 | 150 sites in a short overload at 128 kbit/s: none of 40 seeds fails, instead of 7 |
| A nearly complete set as a list of its gaps | `rise` with 15 ms of host delay: 2 of 8 seeds have late slots after the rise, up to 169 ms. Before, 6 of 8 had; before the whole fix, none |

With those busy hosts, three other attempts lost: sites that take turns by ID (longer deltas), a flag that makes every relay drop waiting raises (no gain),
and new holders in every second slot (about one late slot in each run, and first replies after up to 3 s).

I first rounded a mass raise up to the floor. That was the same mistake again: the result kept the floor up, which the next raise was rounded to. The specification caught it. It is now the slot's standing setpoint.

Another option was to raise all sites provisionally, and to drop the ones that the next census does not count. A counted idle site would keep its bound until a correction, and could fail before that.

## Cost

A third of the sites raise their requests in three stages, and then write 0 kW. One seed and 100 slots; each cell is before, then after.

| Sites, kbit/s | kB per slot | First reply, median ms | First reply, longest ms | Slowest rise, ms | Valid outputs, % |
|---|--:|--:|--:|--:|--:|
| 1,000, 1,000 | 137, 119 | 237, 746 | 244, 1,495 | 198, 198 | 100, 100 |
| 1,000, 256 | 120, 139 | 333, 951 | 354, 2,122 | 461, 465 | 100, 99.99 |
| 300, 128 | 68, 65 | 388, 687 | 422, 1,257 | 580, 580 | 100, 100 |
| 40, 512 | 6.6, 6.5 | 210, 211 | 223, 222 | 186, 186 | 100, 100 |

The median replies to the later stages and to 0 kW differ by at most 10 ms. Most first replies exceed Modbus's default timeout of 400 ms, so masters get exception 11 for a write that is in force.
While the setpoint rises in every slot, only the highest new holders get a reply. A site that fails meanwhile loses its unconfirmed request, so the specification now allows for that wait above 64 sites.

The state has 400 bytes for the holders. That is any set of 1,000 sites with three combinations of sources, but only about 350 scattered ones of 10,000. Further writes stay unconfirmed.
If scattered falls among thousands of holders divide the set too far, those sites keep a bound of at most the highest hold.

## A new epoch among thousands of holders

An epoch could make the table too long in two ways, and all sites then got a bound.

| Trigger | Fix | Test |
|---|---|---|
| It removes scattered holders | The fallback for scattered falls now starts from the bounds before the epoch. Only the removed holders keep one, of at most the highest hold | `TestEpochThatDividesTheSetOfHoldersGainsNoSite` |
| It removes a source, which merges two sets that each had a bitmap | The encoder gives each dense range its own bitmap. The decoder already took that, and clusters of up to 1,664 sites send the same bytes | `TestEpochThatMergesSetsOfHoldersGainsNoSite`, on random tables of 10,000 sites |

`coverAllSitesIfTooLong` stays, because an overlong state would stop the coordinator. No test reaches it any more, but there is no proof that nothing can.

## Tests

`TestIdleSitesThatFailInAMassRaiseKeepNoLoadShed` (1,000 sites), `TestRestartedSitesInheritNoSourceOfAnotherSite`, `TestOutputFallsToTheBoundsOfManyRestartedSites`, and in `repro/holds`:
`idle_site_gets_bound_in_mass_raise.py`, `rounding_gives_restarted_site_unused_source.py`, `many_restarted_sites_prevent_fall.py`. The specification no longer exempts any of the three.

`TestKnownIssuePacedFirstWriteIsLostWithItsSite` is the expected failure for the waiting writes (simulated, 400 sites). The site's failure alone lost nothing there:
the collector offered the raise again, and the site got a bound three slots later, rounded from 500 to the others' 900 kW. The write is lost if that offer is lost too.
