# N117: a replica that has missed a withdrawal keeps the next event's load shed (partly fixed)

- **Found by** a model tester of the holds, on real processes.
- **Symptom:** the replica returns while its site is down. The next shed, for any site, does not end, and the status shows the withdrawn hold.
- **Cause:** the replica states the ended hold from its copy, and no running member corrects that.
- **Fix:** a replica omits a hold if the anchor lists no read quorum of the group, and its site is no holder there, or is waived. The hold must be from before the replica's start, or before a state with that holder.
  Such a census never states the site, so it equals one from which this replica is absent too. No confirmed hold can depend on it.
- **Tests:** `TestReplicaThatMissedAWithdrawalDoesNotReviveTheHold`; repro/holds/stale_peer_revives_withdrawn_hold.py and cut_replica_revives_withdrawn_hold.py.
  The property test `TestStoredHoldOutlastsALateRegistration` came first. It fails within 10 seeds for the second and the third attempt below, and passed 2,000 with the fix.
- **Cost:** an unconfirmed hold that no decision has registered no longer keeps load shed if three members are absent and the fourth restarts. That run cannot be told from this bug's, in which a withdrawal was confirmed.
- **Left:** the stale replica returns beside one with an empty disk, while the other two are down (`TestKnownIssueStaleReplicaRevivesAHoldBesideAnEmptyDisk`). The two are a read quorum, and state the hold.
  They have the same disks, and see the same state, if the site never withdrew it and failed before it could register it.

## Failed attempts

The first two let a replica omit a hold once a later state had shown that its site has none.

| Attempt | Result |
|---|---|
| Only for what a restarted, unverified replica has read from its disk | A second model tester revived the hold with a replica that was cut off |
| For every replica, 8 slots after the site's last record | It passed the property test on 3,000 seeds. Within ten minutes, that tester **lost a confirmed hold** with one crash |
| In any census whose anchor lists the holders without the site | The property test lost a stored, unregistered hold |

The premise is false in two cases. A hold can be stored long before its site can register it. And when `confirmation_count` falls to 1 while the floor is 0 and the holders are omitted, "any site" read as "none".
The first attempt rested on the same premise. The scripts `replicas_omit_stored_hold`, `lowered_count_loses_confirmed_hold` and `lowered_count_loses_lapsed_hold` keep both cases.

The second case was a bug of its own, [N131](n131-lower-count-forgets-holders.md).
