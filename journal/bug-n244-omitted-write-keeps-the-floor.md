# N244: one dead site keeps a floor that needs several (open)

- **Found by** the campaign with permanent kills, seed 73000186, on 073a5bd. On 407c6cc that seed passes, but seeds 7 and 8 of 1 to 20 fail in the same way. All runs here are simulated.
- **Symptom:** 8 of 20 sites die in an emergency, between partitions. The output stays at over 900,000 kW until the run ends, although the requests that 7 sites confirm fall below 200,000 kW.
- **Cause:** a dead site has a listed unstored write, and a dead replica. While that write is listed, the site counts as one of k ([N104](bug-n104-unstored-hold-prevents-fall.md)).
  Then over 8 writes are unstored, and the list is omitted. The site had a write, so it is not exempt ([N116](bug-n116-omitted-writes-prevent-fall.md)), and needs all its replicas.
  `buildCertifiedCensus` therefore leaves it out of `Bounded`, so it prevents every fall, and the omission never ends. Unlike the listed trigger of N116, this also happens with 16 holders or fewer.
- **Attempt, not landed:** two verified replicas make an unlisted site `Bounded` even while writes are omitted, and `mergeCensuses` then counts it with an unlimited bound.
  Seeds 1 to 20 then pass, the lockstep test shows 0 kW, and the other tests of `requests` and `shedding` pass. It came too late for a tester, and no Spin model has the rule. With k = 1 the fall still waits.
- **Tests:** `TestKnownIssueOneOmittedWriteKeepsTheFloorOfTwoSites` and `campaign-73000186.yaml` are expected to fail.
