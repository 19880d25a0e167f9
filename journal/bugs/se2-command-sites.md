# SE2: a site outside `command_sites` gave an order, and used up all site IDs

- **Found by** a model tester of the clients.
- **Symptom:** a site that had missed the change of `command_sites` executed an order as it returned. A request for a site's own key could also carry `{id: 9999, removed: true}`, after which no site could be added.
- **Cause:** only the node checked the list, before it waited to be armed, and so before it fetched the new epoch. The check of a change trusted `Diff`, which omits removed entries.
- **Fix:** the list is part of `model.Cluster`, and `State.checkCommand` tests it. That runs at the submission, at each offer, and in each coordinator. A change at another site must equal the configuration in force, but for that site's key. A removed entry needs an ID that the cluster has used.
- **Tests:** `TestCoordinatorAppliesNoCommandOfASiteOutsideCommandSites`, `TestSiteOutsideCommandSitesChangesOnlyItsOwnKey`, `TestRemovedEntryNeedsAnIDThatTheClusterHasUsed`; repro/security/returning_site_bypasses_command_sites.py and key_change_hides_removed_entries.py; repro/upgrade/upgrade_keeps_command_sites.py.

The record keeps the list in its attachment, because another place would change the hash of existing cluster files. No format changes.

## The check at every controller

At first only the API of the origin checked a change. Now the coordinators take a request only from the origin that it names, and each controller
checks the fetched configuration against that origin before it stores it, and so before it accepts its keys. A refusal is a flag of the acknowledgement, and ends the change at once.
Without the flag, such a site could have blocked all other changes for 2 minutes at a time. Past the preparing stage a controller follows the decision, because more than `max_faults` have accepted it.

- **Tests:** `TestPeersRefuseAChangeFromOutsideCommandSites`, `TestCoordinatorsIgnoreAChangeInTheNameOfAnotherSite`. Unchanged programs cannot show it, because their API refuses first.
- **Cost,** derived: if a site outside the list replaces its key, each controller decodes and compares both configurations.
