# N238: a short order just after a rise outlasts its slots (partly fixed)

- **Found by:** the fault campaign, after the fix of [N185](n185-repeated-order-restores-load.md). The checker was then widened, and a model reviewer found that its old rule had been right.
- **Symptom:** without any fault, under a minimum hold, an order of 617 kW for one slot followed a rise to 812 kW. The next slot decided 617 kW too. At bdbd3e2 and f14e052 it decided 0 kW (simulated).
- **Cause:** an order within an unmarked rise authorizes a fall only to its own value, until the mark. Without faults that comes at most L+2 slots after the rise.
- **Fix:** if the whole output is one unmarked rise from 0 kW, the order authorizes its fall at once. Dropping that rise leaves no load to protect.
  Two unmarked rises do not count, because the first alone can be applied (`TestOrderWithinTheSecondOfTwoUnmarkedRisesLiftsNoMinHold`).
- **Failed attempt:** deciding the fall at once after any rise. The known test then shows 0 kW, but 6 cases of `TestOrderWithinADroppedRiseRestoresNothing` restore 400 kW for an order that was never applied, which is N185.
- **Left:** a rise above other load. In the slot after the order, the coordinator has the same state, offers and marks whether the rise's mark is about to come or an outage has begun. The first run must fall, and the second must not.
  Raising the output again after the outage needs the earlier output in the state, and controllers that withhold a fall. Both change the format.
- **Checker:** it allows this wait, but only for an order above the marked output (`TestOnlyAnOrderWithinARiseMayOutlastItsSlots`; `order-expires-before-a-mark.yaml` in testdata/campaign).
- **Test:** `TestKnownIssueOrderOutlastsItsSlotsAfterARise`.
