# SE2: a site outside `command_sites` gave an order, and used up all site IDs

- **Found by** a model tester of the clients.
- **Symptom:** a site that had missed the change of `command_sites` executed an order as it returned. A request for a site's own key could also carry `{id: 9999, removed: true}`, after which no site could be added.
- **Cause:** only the node checked the list, before it waited to be armed, and so before it fetched the new epoch. The check of a change trusted `Diff`, which omits removed entries.
- **Fix:** the list is part of `model.Cluster`, and `State.checkCommand` tests it. That runs at the submission, at each offer, and in each coordinator. A change at another site must equal the configuration in force, but for that site's key. A removed entry needs an ID that the cluster has used.
- **Tests:** `TestCoordinatorAppliesNoCommandOfASiteOutsideCommandSites`, `TestSiteOutsideCommandSitesChangesOnlyItsOwnKey`, `TestRemovedEntryNeedsAnIDThatTheClusterHasUsed`; repro/security/returning_site_bypasses_command_sites.py and key_change_hides_removed_entries.py; repro/upgrade/upgrade_keeps_command_sites.py.

The record keeps the list in its attachment, because another place would change the hash of existing cluster files. No format changes.
Peers do not repeat the check of a change. The coordinators take a change only for the epoch in force, so its origin has checked the list in force.
