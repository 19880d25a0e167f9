# N193: one zone's larger budgets overload its trunk

- **Found by** a model tester of the clients, on 144 real processes.
- **Symptom:** one of six zones had budgets of 128, and the others 48. Without a fault, rises took a median of 3.5 and 8.5 s in two runs, and half of the outputs were invalid.
- **Cause:** the fix of [W13](w13-roles-overload-a-trunk.md) made the costs of the links equal. Two later filters then kept only the large budgets, so all rotating roles were behind one trunk again.
- **Fix:** those filters use the same test of the trunks. They keep the small budgets if that removes the overload.
- **Tests:** `TestRolesLeaveTheZoneWithLargeBudgetsIfItsTrunkIsNarrow`; the scenario `large-budgets-behind-one-trunk`.
- **Measured (simulated):** 2 of 3 seeds failed, with a mean action delay of 12 slots. Now 20 of 20 pass, always valid and with a delay of 2.
- **Cost:** such a cluster is scheduled for its smaller budgets.
