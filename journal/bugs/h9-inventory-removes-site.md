# H9: an inventory removed a site with its hold

- **Found by** a model tester of configuration changes.
- **Symptom:** the inventory of `init`, applied after a site was renamed and moved, removed that site and added it under a new ID. The output fell from 50,000 to 0 kW. A renamed row without a port did the same.
- **Cause:** `isReversal` compared keys, but an inventory undoes a rename by a removal and an addition. `checkRemovals` compared the address with the default port filled in.
- **Fix:** removing a renamed entry, or adding its former name, is a reversal. So is giving a returned site a value of its removed entry. Names are compared as the inventory matches them. Ports count only if the row states one and several sites share the IP address.
- **Tests:** `TestOutdatedFileIsRefusedOnlyIfItUndoesAChange`, `TestUpdatedInventoryKeepsIDsAndUnstatedValues`; repro/configuration/outdated_inventory_removes_site.py and inventory_rename_removes_site.py.

A row whose name and IP address both change in one edit equals a removal and an addition, and is applied as those. `config apply --dry-run` shows them.

**Cost,** derived from the fix and not measured: an inventory that is meant to undo a rename or a removal is refused as outdated too. Only `config apply` does more work.
