# N118: an unstored write that had ended prevented every fall

- **Found by** a model tester of the holds, on real processes. The [holders](../holders.md) had caused it.
- **Symptom:** a restarted site wrote and withdrew a hold while two replicas were down, and crashed. With all three replicas back, no load was restored.
- **Cause:** a replica had to have the registered write, or a later version. An unverified site cannot publish a version, and its next write had replaced the registered one.
- **Fix:** such a site adds a tombstone under a reserved tag to each publication. Decisions name no tombstones, so a copy with one has everything that the site had written by its slot.
- **Not chosen:** accepting any later request. One that a replica has adopted from a decision says nothing about the site's other sources.
- **Tests:** `TestLoweredUnstoredWriteOfAnUnverifiedSitePreventsNoFall`; repro/holds/withdrawn_write_prevents_fall.py.
  `spec/unstored.pml` checks the rule, and fails with the option above.
- **Cost:** about 13 bytes in the record until the site is verified.
