# AV2: a rename fences 1,000 sites that share cores

- **Found by** a model tester of large clusters (repro/scale/rename_fences_large_cluster.py).
- **Cause:** every process decodes, stores and builds the next configuration within the same 2 s. That took about 120 ms each with 20,000 feeders, which saturates a shared host.
- **Done:** an unchanged feeder table is no longer decoded, compared row by row or sorted again, and a saved record is not parsed again
  (`TestDerivedTopologySharesOnlyAnEqualFleet`, and [AV3](av3-large-feeder-table.md)). A profile of 1,000 processes on a busy host has about 25 ms each for the decoding, the trees and the two writes.
- **Tried:** each controller delayed its decoding by a random number of slots, up to 16. Both runs of 1,000 processes still fenced all sites, but the host was so busy that slots were late before the change.
  The delay would lengthen each change by up to 4 s, so it was left out.

## Staggered downloads

The simulator now charges 7 µs per controller of the cluster for preparing a configuration. That reproduces late slots and invalid outputs. Two thirds of the controllers are leaves of the
distribution tree, and got the configuration within two slots. Now each begins its download up to 14 slots after the announcement, in the order of its rank in that tree. A controller that needs the
configuration for another reason asks at once. Clusters of up to 128 controllers send what they sent before.

Simulated: 1,000 controllers, 32 on each core, `cpu_factor: 2`, 48 slots.

| CPU time to prepare, and to commit | Seeds | Slowest decision before, ms | After | Valid before, % | After |
|---|--:|--:|--:|--:|--:|
| 7 ms, 0 | 6 | 441 to 624 | 128 to 129 | 93.8 to 98.0 | 99.9 to 100 |
| 15 ms, 1 ms | 1 | 971 | 243 | 90.1 | 97.6 |
| 15 ms, 7 ms | 1 | 971 | 551 | 89.7 | 93.2 |
| 25 ms, 2 ms | 1 | 4,923 | 686 | 75.5 | 89.9 |

The last three rows are from a prototype, which delayed each download by one more slot. With 400 controllers, each of 15 changes came into force despite a fault during the delays: the origin's crash,
60 crashes, pauses, an outage, or a restart of all.

On 1,000 real processes of an idle 32-core host, the script ran three times for each build, alternately. `55b1d67d` fenced all 1,000 sites in each run, with slowest decisions of 1.4 to 6.2 s.
`1d7aa541` fenced none, with 100 to 153 ms.

- **Test:** `TestChangeKeepsOutputsValidOnSharedCores`, and the script.
- **Cost,** simulated: these changes were in force after 6.7 to 7.9 s instead of 2.0 to 4.7.
- **What is left:** all controllers commit the configuration in the same slot, which writes it again. That cannot be staggered, because the epoch begins in that slot.
