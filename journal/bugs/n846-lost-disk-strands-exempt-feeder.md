# N846: after a lost disk in an event, a normally open exempt feeder stayed stranded

- **Found by** a model tester of the fix for BR9, on real processes.
- **Cause:** any load in a witness's copy made the site's open exempt feeders count as stranded, although the copy names its off points.
- **Fix:** they count only if the copy names an exempt point, or has more load than its points explain.
- **Cost:** each point's load is rounded to 1% of nominal, so a stranded exempt feeder below half of that is missed.
- **Tests:** `TestOpenExemptFeederIsStrandedOnlyIfAWitnessCanMeanIt`; repro/feeders/lost_disk_strands_open_exempt_feeder.py.
