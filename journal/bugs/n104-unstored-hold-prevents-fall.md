# N104: an absent site's unconfirmed hold kept more load shed than it asked for (partly fixed)

- **Found by:** the fault campaign, seed 53000497.
- **Symptom:** the output stayed at 880,653 kW after that request had ended. The only one that could remain was a hold of 842,419 kW at a site that was cut off.
- **Cause:** two replicas had missed that hold, and the third was absent too. The state listed such a write by its site and slot, without its value ([rule 4](../holders.md#the-rules)).
  The census reported the two replicas as unverified, so the floor could not fall at all.
- **Fix:** an unstored write has a bound: the highest value and the latest last slot of the holds registered for its site. The census lists stale copies apart from unverified ones.
  Two verified replicas have every confirmed write, and the bound covers the rest. So the site counts with the higher of the two, as one of k sites.
  It stays a holder, and is in `absent_groups` while its bound keeps the floor.
- **What keeps the bound high enough:**
  - A merge takes the maximum, because a write that lowers a hold can be lost.
  - A fall uses the bound of the slot that it decides, with that slot's offer and census. If the writes are omitted by then, it waits.
  - A displaced request raises a listed bound at any age. A new entry for one never expires, because the coordinator does not know the site's other holds.
  - A site registers a hold that is not stored, without waiting for timeouts, if that exceeds its listed bound or its highest active hold.
- **Tests:** `requests/hold_bound_test.go`, `TestFallUsesTheRegistrationsSinceItsCensus`, and `unstored-hold-prevents-fall.yaml`, which passed with 48 seeds.
  Three tests in `registration_test.go` asserted the wait, and now assert the fall to exactly the hold.
  `TestOutputStaysWithinTheReferenceBounds` did not notice a bound that was 1 kW too low. `TestOutputCoversRandomUnstoredWritesOfAnAbsentSite` does. `spec/unstored.pml` checks the bound.
- **Cost:** by the encoding, 3 more bytes for each of up to 2 writes of 16 to 2,097 MW that hold until they are lowered, and up to 6 for one of 24 hours. A census with stale and unverified copies has a second list.
  In the simulator, `fast-links-outside-the-committee` does not recover in time with 6 of 48 seeds, against 3 before. That sample cannot show whether the rate has changed.

## Rejected options

| Option | Reason |
|---|---|
| A stale replica states the bound as a request | Its census is L slots old, so it misses a higher registration since then |
| Keep only the newest write's value | The site can restart with its previous, higher hold |
| A bound of at least 4 bytes for all 8 writes | Built first. `fast-links-outside-the-committee` then failed with 17 of 48 seeds. The mechanism was not traced |
| One bound that all writes share beyond 2 | Built and undone. Seed 44000980 still failed, and the known test has other writes as high as the floor. `fast-links-outside-the-committee` failed with 5 of 24 seeds, against 4 |
| List each hold | A site can have 32 |

## Limits

- A higher or longer write that no decision has registered is not covered (H1). Before, an earlier listed write of the site happened to protect it.
- The bound can exceed the site's holds: it keeps a value that was lowered, and combines the value of one hold with the lifetime of another.
- Once over 2 writes are listed, their bounds are unlimited until they are stored, and with k = 1 a fall waits as before (`TestKnownIssueThirdUnstoredWritePreventsAFall`). Beyond 8, rule 5 applies.
  `TestThirdUnstoredWriteLeavesNoTraceOfItsValue` runs that with a hold of 1,000 kW and one of 89,000 kW. All decisions are equal, and so are the running controllers' disks. Only the larger state that failed above would tell them apart.
