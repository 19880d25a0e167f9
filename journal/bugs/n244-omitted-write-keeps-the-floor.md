# N244: one dead site kept a floor that needs several

- **Found by** the campaign with permanent kills, seed 73000186, on 073a5bd. On 407c6cc seeds 7 and 8 of 1 to 20 failed in the same way. All runs here are simulated.
- **Symptom:** 8 of 20 sites died in an emergency, between partitions. The output stayed at over 900,000 kW until the run ended, although the requests that 7 sites confirm fell below 200,000 kW.
- **Cause:** a dead site had a listed unstored write, and a dead replica. While that write is listed, the site counts as one of k ([N104](n104-unstored-hold-prevents-fall.md)).
  Then over 8 writes were unstored, and the list was omitted. The site had a write, so it was not exempt ([N116](n116-omitted-writes-prevent-fall.md)), and needed all its replicas.
  It therefore prevented every fall, and the omission never ended.
- **Fix:** an unlisted site with two verified replicas is `Unbounded` in a census. Unless that or an earlier census states or bounds it, it counts with an unlimited value.
- **Safety:** the floor falls to the k-th highest value of distinct sites. Replacing one site's value by a higher one cannot lower that, and no hold exceeds an unlimited value.
  With k = 1, or k such sites, the floor stays. The site remains a holder, and the writes remain omitted. No format changes, and a coordinator of e768466 merely proposes the higher floor.
- **Rejected,** by argument: applying that value before the earlier censuses are merged. With k = 1 it would hide one that states the site exactly.
- **Tests:** `TestSiteWithAnOmittedWriteCountsAsOneConfirmingSite`, `TestOmittedWriteKeepsAFloorOfOneSiteUnlessAnEarlierCensusStatesIt`; `omitted-write-keeps-the-floor.yaml` in testdata/campaign, which passes with its own seed and with 1 to 20.
  `spec/unstored.pml` has the omission. It fails if the site then counts with its replicas' records, or with its last listed bound.
- **Left:** with k = 1, the fall waits for the site. That is the rest of N104 and N116.
