# Falls that came late, never, or wrongly

This describes replica groups. [Site bounds](site-bounds.md) have replaced them.

All figures are simulated. L is the action delay, and "before" is fddebe7.

## A decided 0 kW that ended no hold

In five campaign runs (4000187, 4117224, 4127872, 3015158, 3018737) load stayed shed after the last request had been lowered to 0 kW. The site had then
crashed, or could send but not receive, and a site without a current roster replicates nothing. An offer of 0 kW had no source, to save 5 bytes, so no decision could name
it, although it was the setpoint. The replicas kept stating the old hold. Old disks and refused slots, the first suspects, were incidental.

An unreplicated 0 kW is now offered and named like any request, but displaces no positive one. Replication without a roster was rejected: it adds load in a stall, and does not cover a crash.
The names cost what those of a rise do: in the three slots of `step` in which all sites first write 0 kW, 5 to 16% more bytes and 2 to 5 ms.

## Falls during restarts

Three rules added up. One unverified copy anywhere prevented every fall. A crashed site that was still listed was unstated, so replicas stated all their copies in every
second slot. Those copies were stale, and kept the floor although their sites had acknowledged with 0 kW.

| Option | Result |
|---|---|
| A verified member speaks for an unverified one, and nothing else | Not built alone. In the traces most unverified copies are a restarted site's own, for which no replica speaks while it is listed |
| Replicate lowered requests without the backoff | Not built: n more datagrams per slot on links that are already late |
| A second ranking for the copies of listed sites | Not built: with k = 1 one stale copy hides all others |
| **Kept:** the census names its unverified copies by site and member, and a coordinator merges recent censuses until each site is stated in one | No new message, and the slots with all copies are deleted |

Merging is as safe as using the older census alone: each anchor is at least `censusFrom`, so the peak covers every request that was decided since.
A site stays listed for about L slots after its crash, so censuses are kept for 34 slots instead of 18.

One site lowers its request while a random controller crashes in every slot. The table has the slots until a decision has 0 kW, for seeds 1 to 8. Equipment follows L slots later.
The crashes end after 40 slots, and the observation after 45.

| Cluster | Before | After |
|---|---|---|
| 100 controllers, reference link, down for 2 s | 45 45 45 41 45 45 45 43 | 3 3 3 4 3 3 3 3 |
| The same, down for 100 ms | 45 25 9 45 37 9 45 19 | 3 2 5 5 5 2 7 3 |
| `crash-every-slot`: 200 controllers, 50 ms, L = 5 | 9 11 18 7 17 8 12 23 | 9 10 9 9 9 9 9 18 |

If all 200 sites of the last cluster hold, with k = 3, it takes 17 to 19 slots, and 28 on one seed. Some holders are then down, and get their 0 kW only after the restart.

The queries of a verification also backed off to 20 slots, like any record. In run 4240227 a site restarted without an outbound link, lost one more query after the repair,
and prevented falls for over 30 slots. A query is now repeated after 2, 4 and then every 5 slots.

Runs 4120042, 3021972 and 4250579 also shed too much. Their links are overloaded, so that few slots are decided and almost none is certified. No rule of the census can help there.

## Two members that both lack a request

Two replicas are away while a request reaches the site and the third. Those two die, the first two return, and verify each other.

| Option | Why not |
|---|---|
| Always three of four members | After a restart of 1,000 controllers with 30 down, 1.3 groups are expected to prevent every fall |
| Three only while there is a floor | The same after a network outage during an emergency |
| Name a request until three members have it | Covers neither a lower request nor a displaced name |
| Each member stores whom it last saw listed (Skeen's last process to fail) | Blocks if two members do not survive a restart of the cluster |
| Each member stores the last slot in which it was verified | A sync per second beside the votes, and a staggered stop makes half of them stale |

Kept: while there is a floor, the state names a site's replicas if at least two are unlisted while its record can change. Two named replicas do not verify each other,
and a copy from an empty disk counts for nothing. With 30 of 1,000 down, 2.7 entries of 2 bytes are expected. The first draft also named the replicas of an absent site,
which would have blocked falls whenever a group was listed again one member at a time.

A returned replica used to count as verified beside two other listed members. That shortcut is gone, because a verified member now suffices. So `records.pml` checks a
stronger property than before: every verified copy holds the protected write. An answer must also be discarded when the stale replicas change; `BROKEN_ANSWER_FROM_STALE_REPLICA_KEPT` shows why.

Open: an old disk looks like an intact one. It loses a hold if the only other member that is up lacks the request too.

## Found by reading

The statements about an anchor without an output state are limited to a floor of 0, and ignore releases. Its certificate is no longer evidence, and no census lowers a floor above its anchor's. No run showed this.

## Three more runs that shed too much

None of them is caused by a rule of the census. One is fixed.

| Run | Cause | Result |
|---|---|---|
| 5023210 | Slot 140 had a release and the setpoint of slot 139 when all controllers paused. Slot 156 continued that vote without adopting it, because the decided slot 139 had the same kilowatts. Recovery then refused slot 140, so the output rested on a setpoint that the release had ended | A vote with a newer command than the last decision is adopted even if its setpoint is unchanged. Slot 140 now decides the setpoint, and outputs return one slot later |
| 5004311 | Acceptors 2, 3 and 4 of five decided slot 149 while the others were down. Then 2 and 3 restarted with old disks. In slot 167 four uninformed promises made the raised quorum, and the output of slot 147 returned. The promise of acceptor 4 arrived 0.9 ms after its coordinator had proposed | Unchanged. Two old disks exceed K = 1, the third assumption about disks in the guarantees. A longer wait after uninformed promises would only narrow the race, and a quorum of all five would stop the cluster after a power cut with one down |
| 5019258 | 34 of 334 controllers lose power in slot 232, on links of 256 kbit/s with 2% loss, while a configuration change is pending. Decisions then mostly take 0.8 to 1.6 s, and no slot is applied for 40 slots. Marks, and with them censuses, return only near slot 293, and the output has fallen by slot 317 | Unchanged. It is a failure of progress, which the run also reports. Why the acknowledgement rounds fail for so long was not traced |

## Search

A scratch generator put bursts of faults at the edges of emergencies, and kept some controllers away for up to 22 s. With the stricter checker, the old engine had 3 wrong outputs in 1,000 runs, and the
new one none in 7,600, of 3 to 36 controllers. A first generator with more faults found none in 1,500 runs of the old engine: the bounds require a fall only after a calm period.

## The resulting rules

[The quorum rule](hold-quorums.md) has since replaced the rows on replication, verification and stale replicas.

| Part | Rule |
|---|---|
| Record | A site's standing requests, one per source. Its version is the slot of publication. One-slot proposals and identical rewrites do not change it |
| Replica group | The site and three peers in other zones. Controllers on good links form cliques of four; a site on a narrow link stores no other's record |
| Replication | A member syncs a record, then confirms it. The site resends until all have; while it is unlisted, the replicas do. Each controller of a uniform cluster sends at most one such datagram per slot, between two decisions. No write or offer waits |
| Adoption | A decision names those confirming requests that are not replicated yet. Their replicas adopt them before they acknowledge, and later decisions name them until a certificate shows that |
| Verification | A copy is unverified after a start, and a replica's also after it was unlisted. It needs the copy of every other listed member, and among them a verified one, the site's, or two replicas' that are not both stale. While there is a floor, a copy from an empty disk does not count. A release also verifies |
| Stale replicas | While there is a floor, the state names the replicas of a site that were unlisted together while its record could change, until they are verified. Beyond 16 sites, any two count as stale until the floor is 0 |
| Census | An acknowledgement states the site's active requests, and its recorded ones limited to the floor. Replicas state those of an unlisted site. Relays keep the highest k. Requests below the setpoint are left out, so most acknowledgements have no census |
| Fall | From its anchor's due slot, a certificate's census lowers the floor to the k-th value, but not below a standing setpoint since. It needs a verified statement about every site that is not blocked or waived by a release. The censuses of the directly preceding slots, since the floor last changed, can supply those that it lacks |
| Late offers | A head passes standing requests that missed the decision to the next slot's coordinators, where they raise the floor. So do k active requests in any census |
| Suppression | A sample of 4(k+2) sites are spares. While k+2 of them offer, other sites do not repeat an unchanged request that ranks below the setpoint |
