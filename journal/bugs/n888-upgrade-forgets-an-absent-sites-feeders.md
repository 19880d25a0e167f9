# N888: the upgrade from 55b1d67d forgot the open feeders of an absent site

- **Found by** a model tester of the operator's tools, on real processes. 15 MW were off instead of 10, and after a release nothing was stranded.
- **Cause:** the witnesses of that release keep their copies only in memory, so the full stop leaves the report only on the absent site's disk.
- **Fix:** a witness that has converted its directory strands the estimates of an unlisted site's feeders in its first window. The site's next report replaces them.
- **Cost (derived):** feeders that such a site has never opened are stranded too, until it returns.
- **Test:** repro/upgrade/upgrade_forgets_absent_sites_open_feeder.py.

## What remains

Others still shed that load again (repro/upgrade/upgrade_replaces_absent_sites_open_feeder.py, an expected failure). Counting the estimate as off was rejected by argument:
in one run the site has opened its feeder, and in another it has skipped it, while another feeder had that much more load until its own site lost its disk or stopped too.
The stored expected load is equal, and less than the order would be off. Subtracting the other sites' reports from that load could tell the runs apart while only one site is absent. That has not been tried.

Load that was stranded before the upgrade is in no window, so the remaining disks equal those of a run without it. Only the count of sites with an unknown load shows it.
The same holds for the load of a site that stops together with the others, and stays down: the first decisions still list it.

**N1011:** a model tester of this fix killed the site 3 to 30 s before the stop. Its 5 MW were in no total in 4 of 4 real runs, so the estimate works only for a site in maintenance.
By reading, it runs only at the first decision, whose roster still lists a site that has failed.
