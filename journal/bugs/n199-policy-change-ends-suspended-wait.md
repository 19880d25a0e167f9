# N199: a change of the policy restores load whose order was suspended

- **Found by** a model tester of the orders, on real processes.
- **Symptom:** 80,000 kW waited for a release. In an outage, a short request and a timed order of 70,000 kW followed. `config offline` then disabled `restore_only_on_release`, and the output fell to a valid 0 kW.
- **Cause:** the order ended the wait, although its authorization was only suspended. Under the new policy, nothing stopped the fall once the order had expired.
- **Fix:** the load keeps waiting while the order is suspended, and such a change cancels a timed order's suspended fall.
- **Cost:** that fall needs another command.
- **Test:** `TestLoadKeepsWaitingIfThePolicyChangesWhileAShortOrderIsSuspended`. The tester's script passes too.

The first fix started the wait whenever an order was suspended at the demand. A second tester showed that this kept a withdrawn hold's load shed, and missed a rise in the order's own slot.
The wait now continues only if there was one, however the order is suspended (`TestSuspendedOrderStartsNoWait`).
