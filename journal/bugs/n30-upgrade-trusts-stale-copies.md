# N30: the upgrade from bdbd3e2 lost a hold

**Fixed since.** Stored requests are gone, and [the migration](../migration.md) ignores them. repro/upgrade/upgrade_from_old_backup_loses_hold.py covers what was left. The rest describes 1fb2fd03.

- **Found by** a model tester of the operator's tools.
- **Symptom:** bdbd3e2 accepted a hold while the site's three replicas were down, and the site died. After the upgrade the output fell to a valid 0 kW.
- **Cause:** every copy of format 3 counted as intact, so three stale ones verified each other. That rule needs a write quorum, which format 3 did not have.
- **Fix:** such a copy is stored as migrated. It becomes intact when it is verified, or sees a floor of 0 kW. Until then only its site counts it, beside the site's own disk.
  That disk is intact only if its output journal has a valid 0 kW. Otherwise it can have replaced the disk with the hold during this shed.
- **Tests:** `TestUpgradeWaitsForAHoldThatOnlyItsDeadSiteHasStored`, `TestUpgradeWaitsForTheLastReplicaOfASiteWithAReplacedDisk`, `TestOwnRecordOfVersion3IsIntactOnlyAfterAValidZeroOutput`,
  repro/upgrade/upgrade_forgets_stale_replicas.py. Against needless waits: `TestBlockOfTheOneDeadSiteEndsTheWaitAfterAnUpgrade`,
  `TestDeadSitePreventsNoFallAfterAnUpgradeWithoutAFloor`, repro/upgrade/upgrade_with_dead_site_allows_falls.py.
- **Cost:** if holds keep load shed during the upgrade, falls wait for every site that has not started since, even one without a hold. Its start, `block` or `release` ends the wait.

| Option | Assessment |
|---|---|
| Carry bdbd3e2's list of stale replicas | No new wait. But the list was not kept while disarmed or without a floor (H1), and shows no broken path. A request that only the state names can also be displaced. Each loses a hold |
| Count every disk of format 3 as empty | Safe. But a dead site also leaves three running sites unverified, so blocking it does not help, and a restart in a later shed waits too |
| Show from a replica's history that the site has been absent since 0 kW | Would spare the wait for a site that died long ago. But that history ends when the replica stopped, and the site can have returned later. Not tried |
| **Count migrated copies only beside the site's disk** | Needs no list and no wire change |

With untracked staleness, a dead site with a hold and one without leave the same copies and the same state. A rule that reads only those must wait for both, or lose the hold.

Two more cases were found by reading, and not shown on real processes.

With a `confirmation_count` above 1, a hold that shed nothing at the upgrade was not counted while its site was dead, if all three replicas had missed it. A migrated copy now
becomes intact only by a state in which its site is no [holder](../holders.md), and with that count a floor of 0 kW does not show this. `TestUpgradeKeepsAHoldThatShedNothing` covers it.
The cost: with that count, a site that is dead at any upgrade prevents falls until a `block` or a `release`.

A site's disk of format 3 can lack its own hold, because it is an old copy or had not synced it. It then verified with two replicas that had missed the hold too, and the output fell once the
replica with the hold, which was down, was blocked. Both causes usually leave a trace in the output journal. So the disk is now intact only if its last process recorded the valid 0 kW, and did not crash while load was shed.
The cost: a site that was killed or restarted during the shed, waits for a dead member of its group, or for a `block` of its own.
Distrusting a crash at 0 kW too was built first. The script above then failed, because blocking the dead site no longer ended the wait.

A model tester read that with a `confirmation_count` above 1, a replaced disk records a valid 0 kW beside a lone hold. In lockstep the hold was then lost.
With that count the site's disk is now never intact at the upgrade, so a dead member needs the `release` that the upgrade steps name. `TestUpgradeWithConfirmationTrustsNoSiteDisk` covers it.

**Left:** the old copy is from 0 kW or a clean stop, and is put back for the upgrade itself; or the site's disk failed to store only the hold (`TestKnownIssueUpgradeTrustsASiteDiskThatLacksItsHold`).
Take two runs, each of which ends with the upgrade while replica 1 is down and then blocked:

1. The site's disk is copied, and it stops. No hold is written. The block must let the output fall.
2. The disk is copied, and the site writes a hold below the floor while replicas 2 and 3 are cut off, so only replica 1 stores it. The copy is put back.

The site and replicas 2 and 3 have the same request files in both, and the state names no request.
Requiring all four would cover it, but blocking a dead site would then never end the wait, which `TestBlockOfTheOneDeadSiteEndsTheWaitAfterAnUpgrade` requires.
