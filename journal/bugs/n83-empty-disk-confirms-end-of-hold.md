# N83: a site with an empty disk confirmed the end of a hold at once

- **Found by:** a model tester of the promises.
- **Symptom:** a site with a hold restarted with an empty disk. A proposal of 0 kW for one slot got 200 at once, the site crashed again, and the hold kept 80,000 kW shed.
- **Cause:** a proposal of one slot waited only if the site's record had a hold of its source, even while that record was unverified.
- **Fix:** while the record is unverified and the site is a [holder](../holders.md), the first write of each source waits for the replicas.
- **Tests:** `TestOneSlotProposalAtAnUnverifiedSiteWaitsOnlyIfThatIsAHolder`; `holds/empty_disk_confirms_unstored_end_of_hold` in repro/.
- **Cost:** that reply took 0.75 s after the start in the script. If two replicas of such a site are absent, its proposals of one slot act but get 504.
