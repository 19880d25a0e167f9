# AV2: a rename fences 1,000 sites that share cores (open)

- **Found by** a model tester of large clusters (repro/scale/rename_fences_large_cluster.py).
- **Cause:** every process decodes, stores and builds the next configuration within the same 2 s. That took about 120 ms each with 20,000 feeders, which saturates a shared host.
- **Done:** an unchanged feeder table is no longer decoded, compared row by row or sorted again, and a saved record is not parsed again
  (`TestDerivedTopologySharesOnlyAnEqualFleet`, and [AV3](av3-large-feeder-table.md)). A profile of 1,000 processes on a busy host has about 25 ms each for the decoding, the trees and the two writes.
- **Tried:** each controller delayed its decoding by a random number of slots, up to 16. Both runs of 1,000 processes still fenced all sites, but the host was so busy that slots were late before the change.
  The delay would lengthen each change by up to 4 s, so it is left out until an idle host shows a gain. The script has not been run on an idle host since.
