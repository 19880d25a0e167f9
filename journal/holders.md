# The holders in the output state

This describes replica groups. [Site bounds](site-bounds.md) have replaced them.

## The problem

[The quorum rule](hold-quorums.md) had made two things worse than bdbd3e2. It lost an unconfirmed hold that two disks had ([H1](bugs/h1-replica-that-missed-a-write.md)),
and it made falls wait for absent groups that had never had a request ([N26](bugs/n26-two-absent-members.md)). In both, the running members of the group cannot tell
what the absent ones have. So the knowledge must be elsewhere, and the decided state is the one place that every fall already depends on.

## The rules

1. The state lists the **holders**: a superset of the sites with a confirmed hold above 0 kW. A site that is missing registers in its offer and in its census, and confirms no hold before a decision lists it.
2. A fall waits only for holders, and for a site that is timing out. Beyond 16, the list is omitted and every site counts. The groups that are absent at that moment, and were no holders, are waived.
3. A release empties the list. With k = 1, so does a floor of 0. Otherwise it begins to expire in every 40th slot without a floor. Any registration ends that. If there is none, a census leaves only the holders that it cannot state.
4. A holder also registers an **unstored write**, by its first slot, if the replicas that are listed and answer are too few for a write quorum. So does the coordinator for a request that it stops naming before its adoption.
   Up to 2 entries have an [upper bound](bugs/n104-unstored-hold-prevents-fall.md) on the site's holds. If the read quorum needs a replica with an older record, the site counts with at least that bound. The entry ends when a census shows that a write quorum has synced it.
5. Beyond 8 unstored writes, they are omitted, and an absent holder needs the statements of all its replicas, unless it has been [unlisted since before](bugs/n116-omitted-writes-prevent-fall.md).
6. A copy whose process has seen a state in which its site is no holder may be stated. For a replica, that state must be 8 slots after its start. If it has no version either, all answers but one verify it.

A state of an earlier format, or one that `resume` has built, omits the list. `spec/holders.pml` checks 1 to 3, and `spec/quorums.pml` 4 to 6, also for groups of two.

## Options

| Option | Result |
|---|---|
| A replica that has missed decisions drops its verification | Not built. It needs no wire change, but misses a broken path and a write that only the site has, and every stall would count as a full restart |
| Name each unstored request until it is adopted | Not built. The output would fall exactly, without a wait. But an entry has 9 bytes instead of 4, and an overflow still needs rule 5 |
| A bitmap of hashed sites | Not built. It costs 8 bytes for one holder, and with 50 holders it is half full |
| Empty the list when a census lowers the floor to 0, for any k | Built first. With k above 1, confirmations then had to wait for earlier censuses, and the relays of the 2019 trace left holders in the idle state for good. Hence the expiry |
| Rule 6 as before, from the first state that a process sees | Spin found a loss at once, in a shortcut that no model had covered: a replica acknowledges, loses its disk, and sees an idle state before the write is confirmed |
| Two members without an intact copy may state their site | Deleted. Rule 6 includes what was safe in it |

The bound is 16 because a longer list gains little: with 30 of 1,000 sites down and 50 holders, one of them is down in 78% of the storms, and its hold then keeps load shed anyway.

## Costs

Falls that need a `release`, of 58 seeds. These are lockstep runs of 1,000 registries, with 30 random sites down for good, none of which has a hold.

| Case | Before (simulator), 1 holder | 1 holder | 2 holders, k = 2 | 16 holders | 17 holders, k = 1 or 2 |
|---|---|---|---|---|---|
| They fail while load is shed | 3 | 0 | 0 | 0 | 1 |
| Everyone else restarts too | 40 | 0 | 0 | 4 | 48 |
| Both happen before load is shed | 0 | 0 | 0 | 0 | 0 |
| Bytes of the state while load is shed | 1 | 4 | 6 | 23 | 1, or 11 with waivers |

With k above 1, the last case used to be like the second. The idle state is unchanged with k = 1, and otherwise has up to 2 bytes more.
By the encoding, a registration adds about 4 bytes to an offer, and an unstored write about 4, or 7 with its bound, to the state.

A dead site's unstored write that no running replica has now keeps its load shed. Before, a fall restored that load.

## Limits

- With more than 16 holders, falls wait as before. If they appear within 2 s of a cluster's first start, a site that has never started now causes a wait too.
- A holder without a read quorum still prevents a fall. Two disks cannot show that neither is old.
- An unconfirmed hold is lost if its site fails before any offer or census has registered it, or with the disks that have it once the site takes another write. Behind a broken path, the site registers it after about 2 s.
  `TestKnownIssueUnregisteredHoldIsLostWithItsSite` and `TestKnownIssueUnconfirmedHoldIsLostWithItsDisk` show these.
  Under rule 5 it is also lost if only the site had it, and no decision names it (`TestKnownIssueOmittedWriteThatOnlyItsSiteHasIsLost`).
  Requiring the site itself would let any one dead site prevent falls after a partition in a large emergency, so that was not built.
- The coordinator registers a displaced request only if that is L slots old, and fewer than 4 writes are listed. Otherwise every slot of a noisy emergency on slow links would add an entry.
