# FL1: a restart counts a travelling breaker as shed

- **Found by** the [feeder campaign](../feeder-campaign.md), in 1 of 3,532 simulated runs (seed 72835). It breaks the invariant that shed load is off.
- **Cause:** a breaker has just closed and is opening again, when its site restarts. Its position is withdrawn during the travel, and its lagging meter still shows the earlier opening.
  The restarted site takes that first report for an open breaker.
- **Effect:** the load counts as shed up to one travel time early. Not tested: a breaker that then sticks.
- **Not attempted:** storing that the meter has shown no load since the last closing.
- **Test:** `known/restart-while-a-breaker-reopens.yaml`, which fails on 2 of its first 8 seeds.
