# H8: the upgrade from b1f4541 lost holds

- **Found by** two model testers: one of the operator's tools, and one who followed the others' leads.
- **Symptom:** after a staggered start, a hold of 60,000 kW was gone, which showed only when the higher one ended. With two replicas down, a sole hold of 80,000 kW became a valid 0 kW.
- **Causes:**
  1. b1f4541 kept holds only in the output state. They became unreplicated requests, which any new request may displace, on the assumption that the site has them on disk.
  2. A migrated directory has no request table, but counted as an intact, empty copy.
  3. A site could publish a version of its record before it had seen any state. That version ended the hold that it had not adopted yet. This was found by reading, during the fix.
- **Fix:** the state keeps all such holds in a table of their own until a write quorum of each group has acknowledged them. A directory of format 1 or 2 counted as empty for holds, until [N29](n29-upgrade-with-dead-site-prevents-fall.md). A site publishes no version before its first state.
- **Tests:** `TestUpgradeKeepsAHoldWhoseGroupStartsAfterOtherSitesHaveWritten`, `TestUpgradeKeepsAHoldWhoseSiteTakesAWriteBeforeTheFirstState`, `TestUpgradeKeepsMoreThanEightHoldsWithTheirSources`;
  the `upgrade_*` scripts in repro/, which CI runs with the binaries of both releases.
- **Cost:** a value is as long as b1f4541's while a hold's group is absent.

| Option | Assessment |
|---|---|
| Flag the converted requests, so that none is displaced | Keeps only eight, at up to 14 bytes each |
| Turn every hold into an order | Loses nothing, but no source could restore load |
| Copy the holds into the request table when a directory is migrated | Only acceptors have the state, and they can have stopped in different slots |
| **Keep b1f4541's table** | About 3 bytes for each hold, and the reader existed |

From about 70 holds on, b1f4541 stored one byte of each source's tag, which does not identify it. Those holds stay until they expire, or until a release.

## Two more losses

| Loss | Found by | Fix | Test |
|---|---|---|---|
| A group lost power after it had acknowledged a slot, and before it had synced the hold that it adopted from it | A model's reading of the first fix | An acknowledgement flags an unsynced inherited hold, and a certificate with that flag removes none from the state | `TestUpgradeKeepsAHoldUntilItsGroupHasSyncedIt` |
| A site verified its empty record, and then missed the first decisions. Its replicas adopted its hold, and on its return it stated that it had none | A model's reading, during that fix | The site itself must acknowledge too | `TestUpgradeKeepsAHoldWhoseSiteMissesTheFirstDecisions` |

Without the fixes, 80,000 kW fell to 0 and to 60,000 kW in these tests, which run the registries without a network. Neither loss was shown on real processes.
Delaying the acknowledgement until the sync would make marks wait for disks. Other requests need no flag, because their writes are confirmed only after the syncs.
The cost is that the table also stays in each value while a hold's site is absent, or a listed member of any hold's group cannot write its disk.
