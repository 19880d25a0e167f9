# N152: a request table that can be read but not synced is discarded

- **Found by** a model's reading of the storage code, and then shown on real processes.
- **Symptom:** ext4 was aborted at a site and its three replicas, and the four restarted. A confirmed hold of 50,000 kW, which all four disks still had, ended with a valid 0 kW.
- **Cause:** a start syncs the table, and took a failed sync for a lost file. Four answers without a record verify each other.
  The generation also restarted at 1, so that after one more save the older file won.
- **Fix:** the records are loaded, but not as intact. The engine writes such a record again before it acknowledges it as durable.
- **Cost (calculated):** one more write at a start with a record that is not intact.
- **Tests:** `TestRequestRecordsAreLoadedFromFilesThatCannotBeSynced`, `TestLoadedRecordIsWrittenAgainUnlessItIsIntact`, repro/disks/unsyncable_table_loses_hold.py.
