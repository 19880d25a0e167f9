# N198: a short order expires before its deferred fall

- **Found by** a model tester of the fix of [N231](n231-deferred-order-expires.md), on real processes without a fault. All cases need `restore_only_on_release`.
- **Symptom:** a one-slot order within an unmarked rise restored all load, or did nothing after a short hold. That fix had caused both.
  An order in the slot of a one-slot rise also restored all load, after that rise's minimum hold.
- **Cause:** the order was extended only if it was at most the applied output, and the output equalled the demand.
- **Fix:** it is extended in these cases too. An order within a rise is not extended during the wait after a step, which can span an outage.
- **Cost:** such an order outlasts its `slot_count`, by up to the minimum hold. It is below the output meanwhile.
- **Tests:** `TestShortOrderWithinAnUnappliedRiseBoundsItsFall`, `TestOrderBoundsItsFallAfterTheMinHoldOfARiseInItsSlot`. `TestShortOrderWithinADroppedRiseIsNotShedAfterTheOutage` guards the other direction.
  The tester's three scripts pass, but are not kept, because they must hit one slot.

A second tester combined two cases: an order within an unmarked rise, with a higher one-slot proposal in its slot, under a minimum hold. That order is now extended until the state is withheld.
`TestOrderWithinARiseBoundsItsFallAfterAMinHold` covers it, also with an outage.
