# W7: the upgrade made a timed order permanent, and one unconfirmed site a floor

- **Found by** a model tester of the operator's tools.
- **Symptom:** with nine holds of at most 5,000 kW, an order of 100,000 kW for 15 s never ended. With `confirmation_count: 2`, one site kept 30,000 kW shed after an order had expired.
- **Cause:** holds beyond the eighth were merged into the order by taking the higher value and the later end. The floor was the highest hold, and its confirmation count the number of sites at that value.
- **Fix:** [inherited holds](h8-upgrade-loses-holds.md) stay apart from the order. The first decision lowers the floor to what the cluster's confirmation count confirms.
  If the highest holds equal a demand that exceeds the order, their own count applies, because the count can have been raised in the full stop.
- **Tests:** `TestUpgradeKeepsAnOrderApartFromAHoldWithoutAnOwner`, `TestUpgradeTakesNoUnconfirmedHoldForAFloor`; repro/upgrade/upgrade_timed_order_permanent.py, repro/upgrade/upgrade_unconfirmed_hold.py.
- **Cost:** none.
