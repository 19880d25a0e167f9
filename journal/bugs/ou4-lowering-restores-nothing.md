# OU4: a successful lowering restores nothing

- **Found by:** a model tester of the documented limits, on real processes. 1fb2fd03 restores the load in all three cases.

| Trigger | Cause | Fix |
|---|---|---|
| Under `restore_only_on_release`, an order directly follows a withdrawal ([N186](n186-ended-hold-cancels-order.md) again) | The latch rose again to a floor that awaited its census | The state keeps the order's slot and the demand since. The census of exactly that slot lowers the latch |
| A site fails after the decision of its lower value, and before its census | Offers stated a lowering only while the cluster was disarmed | They always do. The bound falls at once, and the floor when the slot's census is due |
| The only master of an allowed subnet writes 0 kW after a restart | Nothing recorded which of the admitted clients owned the hold | The state has a hash of that client. Another client's hold is protected only once that entry is replaced |

## Options

- **Let the floor fall with the offer.** Built first. The census also delivers the holds whose offers were lost, so a handover between two sites would restore load for a slot.
- **Any later census for the order.** It lacks the holds that ended after the order ([N400](n400-fall-just-after-an-order.md)).
- **The client's hash in the bound's step.** Every master would get its own group of sites, and rounding could not merge those.
- **The owner on the site's disk.** An old disk can name an earlier owner, who would then end another client's hold.
- **Wrong guess:** that a lower bound confirms the write. With a stride, the floor was still high at the reply. The exhaustive search of the specification showed that.

## Cost

A lowering adds about 5 to 32 bytes to an offer. An owner takes about 7 bytes in the state, and the wait of an order about 8 for L slots.

## What remains

- **An outage prevents the census of the order's slot.** In one run the hold ends in that slot and its offer is lost. In the other it ends a slot later. The states up to the order are equal, so the load waits for another command in both.
- **The site fails before any offer with its lowering arrives.** No other site can tell that run from one without the write.
- These cases can be told apart, and are open: a lowering waits for the census while more than 16 holders (8 below 1 Mbit/s) have rounded raises, while more lowerings arrive than fit into 32 bytes,
  in a disarmed cluster that has such raises and more than 112 (32) holders, or if its site has missed the last L+1 decisions. The state names 16 owners. A second loopback client has none.

| Attempt, simulated | Result |
|---|---|
| No limit of 112 holders while no raises are rounded | Kept. The tests of emergencies and continuous writes pass (`TestDecidedLoweringAmongManyHoldersOutlastsItsController`) |
| No limit while raises are rounded either | The lowering outlasts its site. But in `TestLongValuesUnderAStrideCauseNoBacklog` only 70.2% of the outputs are valid, where it expects 98% |
| 128 owners | The 17th master ends its hold. But an owner takes up to 8 bytes, so by calculation those alone fill the 1,024 bytes of a state, beyond which the coordinator panics. Any smaller number only moves the limit |

The expected failures are `TestKnownIssueLoweringDuringMassWritesIsLost` and `TestKnownIssueSeventeenthMasterCannotEndItsHoldAfterARestart`.
