# N117: a replica that has missed a withdrawal keeps the next event's load shed (open)

- **Found by** a model tester of the holds, on real processes.
- **Symptom:** the replica returns while its site is down. The next shed, for any site, does not end, and the status shows the withdrawn hold.
- **Cause:** the replica states the ended hold from its copy, and no running member corrects that.
- **Tests:** repro/requests/stale_replica_revives_withdrawn_hold.py and cut_replica_revives_withdrawn_hold.py, expected failures.

## Attempts, both undone

Both let a replica omit a hold once a later state had shown that its site has none.

| Attempt | Result |
|---|---|
| Only for what a restarted, unverified replica has read from its disk | A second model tester revived the hold with a replica that was cut off |
| For every replica, 8 slots after the site's last record | It passed the property test on 3,000 seeds. Within ten minutes, that tester **lost a confirmed hold** with one crash |

The premise is false in two cases. A hold can be stored long before its site can register it. And when `confirmation_count` falls to 1 while the floor is 0 and the holders are omitted, "any site" read as "none".
The first attempt rested on the same premise. The scripts `replicas_omit_stored_hold`, `lowered_count_loses_confirmed_hold` and `lowered_count_loses_lapsed_hold` keep both cases.

The second case was a bug of its own, [N131](bug-n131-lower-count-forgets-holders.md).

Not tried: omitting the hold only in a census whose own anchor has a complete list of holders without the site. That keeps no memory, but must not hide an unregistered hold of a site that is timing out.
