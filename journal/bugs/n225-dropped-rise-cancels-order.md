# N225: a dropped rise cancelled an order that was given during it

- **Found by:** a model tester of the fix of [N36](n36-dropped-rise-cancels-release.md).
- **Symptom:** under `restore_only_on_release`, an order was repeated at the start of an outage, just after a request had raised the decided output. Afterwards the output stayed up without any hold.
- **Cause:** the new authorization replaced the suspended one, and ended at once, because the output equalled the demand.
- **Fix:** an authorization that ends at an unapplied rise is suspended too. The checker allows its fall if that rise is not applied.
- **Test:** `TestOrderDuringADroppedRiseLowersTheOutput`.
- **Cost:** the bytes of a suspension until the rise is marked.
- **Timed orders** without steps resume only since [N231](n231-deferred-order-expires.md).
