# N116: a healed partition prevented every fall

- **Found by** a model tester of the holds, on real processes. The [holders](../holders.md) had caused it.
- **Symptom:** two members of a group without any request were dead. A partition of 4 s left over 8 writes unstored. After it had healed, no load was restored until a `release`.
- **Cause:** while writes are omitted, an absent holder needs all its replicas. The dead sites could never have that, so the omission never ended.
- **Fix:** the state keeps up to 32 sites that were unlisted, lacked a replica and had no unstored write when the list overflowed. Two replicas state such a site until a roster lists it again.
- **Wrong guess:** the first fix left out sites that lacked two replicas then. A second model tester partitioned a third member (repro/holds/partitioned_idle_site_prevents_fall.py).
- **Left:** a pair that fails while writes are omitted, or beyond the 32, still prevents a fall. The former may have made one of those writes. crash_during_partition_prevents_fall.py is the expected failure.
  `TestOmittedWriteLeavesNoTraceOnTheOtherReplicas` runs both: the pair stores a hold before it fails, or does not. All decisions are equal, and so are the disks of the running controllers.
- **Not chosen:** waiving them, which would disregard their confirmed holds too. Letting each replica remember it, which a restart or the partition itself would erase.
- **Tests:** `TestSiteThatWasUnlistedBeforeWritesWereOmittedNeedsOnlyTwoReplicas`; repro/holds/omitted_writes_prevent_fall.py. No Spin model has this rule; it concerns only unconfirmed writes.
- **Cost:** about one byte per site while writes are omitted. At first, such a site lost an unconfirmed hold if it wrote and failed again before it was listed. It now registers that write, which ends its exemption (`TestOmittedWriteEndsTheExemptionOfAnUnlistedSite`).
