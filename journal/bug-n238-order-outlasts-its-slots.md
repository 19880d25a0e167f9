# N238: a short order just after a rise outlasts its slots (open)

- **Found by:** the fault campaign, after the fix of [N185](bug-n185-repeated-order-restores-load.md). The checker was then widened, and a model reviewer found that its old rule had been right.
- **Symptom:** without any fault, under a minimum hold, an order of 617 kW for one slot followed a rise to 812 kW. The next slot decided 617 kW too. At bdbd3e2 and f14e052 it decided 0 kW (simulated).
- **Cause:** an order within an unmarked rise authorizes a fall only to its own value, until the mark. Without faults that comes at most L+2 slots after the rise.
- **Not attempted:** deciding the fall at once, and raising the output again if the rise is dropped. The state would have to keep the earlier output. Undoing N185's fix is worse, because that bug restores load.
- **Checker:** it allows this wait, but only for an order above the marked output (`TestOnlyAnOrderWithinARiseMayOutlastItsSlots`; `order-expires-before-a-mark.yaml` in testdata/campaign).
- **Test:** `TestKnownIssueOrderOutlastsItsSlotsAfterARise`.
