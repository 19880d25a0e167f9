# N1064: a restart of the cluster shed an absent site's load again

- **Found by** a model tester, on real processes. A site with an open feeder had failed, and the others started 50 to 100 ms apart. 5,000 kW were then off for an output of 4,000.
- **Cause:** the first rosters after such a start can unlist the failed site, list it, and unlist it again. Its witnesses took each new listing for a return that can close feeders, and stranded its off load.
- **Fix:** a returning site closes only feeders outside the window, so a new listing strands the copy only if one of its off points is outside.
  A site that has restarted or seen its absence also closes none for 3 s. So a listing that ends within the first 3 s of the witness strands nothing, like that of its first roster.
- **Option:** a flag for a removal during the absence. A witness would lose it at a restart, whereas it stores the points.
- **Measured** on real processes, with 12 restarts in each run: 3 of 3 runs failed before the fix, and 0 of 6 with its first rule.
  With a fall of the output during the absence, 3 of 4 runs still failed with that rule alone, and 0 of 5 with both.
- **Cost (derived):** a site that has kept running and missed its unlisting can close a feeder sooner. If it does so in those 3 s, no witness gets its report, and it fails again, that load still counts as shed.
  The first roster after a start already had that risk. No message or format.
- **Since then,** [rows](../absent-site-rows.md) have replaced the witnesses, and with them this rule.
- **Tests:** `TestRowsOutlastARestartOfTheCluster`; `repro/feeders/full_restart_sheds_dead_sites_load_twice.py`.
