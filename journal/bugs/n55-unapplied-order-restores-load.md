# N55: an order to shed more restored all load

- **Found by:** a model tester of the promises, in the fix of [N36](n36-dropped-rise-cancels-release.md).
- **Symptom:** 100,000 kW waited for a release, or a minimum hold. An order of 150,000 kW for 2 s was decided and expired while the cluster was disarmed. Afterwards all sites had a valid 0 kW.
- **Cause:** every order authorized a fall. The order's own rise suspended that authorization, and dropping the rise resumed it.
- **Fix:** an order above the output authorizes nothing.
- **Tests:** `TestUnappliedOrderAboveTheOutputRestoresNothing`; `policy/unapplied_order_restores_all_load` in repro/.
- **Cost:** none.
