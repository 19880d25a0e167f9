# AV3: a large feeder table could not be applied, and delayed restarts

**Found by** a model tester of large clusters. Each row is a script in repro/scale, with one run on real processes of a busy host for each figure.

| Script | Cause | Fix | Before | After |
|---|---|---|--:|--:|
| one_added_feeder_resends_table | An inserted entry shifts all later base64 characters | The table is decoded and transposed before the comparison | Abandoned after 121 s | 2.7 s |
| large_feeder_table_is_abandoned | The timeout of 2 minutes included the download | It runs from the last chunk, which a flag of the acknowledgement reports. After the API's 504, `config apply` keeps waiting | Abandoned after 123 s | 83 s |
| missed_feeder_table_delays_return | One peer serves 3 chunks per slot, and only a download without a base used several | Up to six requests to fixed peers are outstanding | 25 s | 2.9 s |
| feeder_epochs_delay_restart | Each stored epoch was read twice, decoded, and compared with the cluster file row by row | The first read takes only the newest. Epochs share an equal table and its names | 2.7 to 3.0 s, 120 MB | 1.5 to 1.6 s, 69 MB |

- **Sibling:** with 100,000 feeders, any change resent the whole configuration, 1.5 MB in a test. Zstandard's encoder finds no match in a dictionary of 3.5 MB.
  The difference is now computed from an index of the base's blocks, and only then compressed.
- **Options:** taking each chunk from another peer, as before, makes each of those compress the record, and gains nothing at a round trip of 30 ms.
  Padding the entries would have changed the hash of every stored configuration. A timeout computed by the certifier would need the payload's size and the slowest real link.
- **Tests:** `TestOneRowOfTheLargestFeederTableTakesOneChunk`, `FuzzDelta`, `TestChangeIsNotAbandonedWhileItsDownloadAdvances`, `TestChangeIsAbandonedTwoMinutesAfterItsLastChunk`,
  `TestReturningSiteFetchesALargeDifferenceFromSeveralPeers`, `TestEpochSharesOnlyEqualFeederNamesWithItsBase`, `TestWaitForEpochReportsOnlyTheRequestedChange`.
- **Cost,** derived: a large change excludes other changes for as long as its download takes, on 64 kbit/s about 25 minutes for 100,000 feeders. The audit log gives a change of over 3 minutes the outcome unknown.
  Each loaded epoch still keeps its record in memory, about 30 bytes per feeder.
