# Configuration epochs

## The problem

At b1f4541 every tag bound all cluster parameters. Changing a link needed a full stop, and adding a site a new cluster without its history.
This entry covers every change but that of the committee and of `max_faults`.

## The design

Each value carries a `model.EpochState`, which a slot inherits from its predecessor like the output state. It takes no byte in epoch 1, one byte afterwards, and about 11 during a change.

| Stage | The value names | Each controller | Ends when a certifier's round shows |
|---|---|---|---|
| Stable | The epoch | | (A coordinator takes an origin's request) |
| Preparing | The epoch, and the next one's hash | Fetches the configuration, builds its tree, syncs it, and takes over its new replicas. Until then its acknowledgements say so | That all who acknowledged are ready: the certifier drafts the new epoch's first roster. Or that nobody holds the configuration, or 120 s have passed: the change is abandoned |
| Starting | The new epoch, its hash and its first slot | Commits the configuration at the first timely decision, and syncs that | That all who acknowledged have, after at least 16 slots |

- **One configuration per epoch.** Two branches of the chain can start different configurations under one number, but only one can be timely. The hash leaves the value only after
  a timely slot has had it. So a number alone always means the committed configuration, and any controller that has committed it can serve it.
- **Rivals.** The chain has room for one hash. The other origin fails its command once no slot can still take its request.
- **The origin dies.** Before the request is decided, nothing has happened. Afterwards any holder serves the configuration. Without a holder the change is abandoned.
- **A roster belongs to one epoch.** `decisions` binds it to the topology that its slot's value names, and `GetTree`, `GetLayout` and `GetRoles` follow that. A controller that lacks
  the configuration, or is no member in it, does not resolve the roster, so it takes no lease and no role. An acceptor still votes.
- **New members** start unlisted, and join like a controller that returns.
- **Removed members** are unlisted one round before the switch, so that they hold no role in the first slot. Certificates of the starting stage also wait out their leases, in case that roster was passed over.
- **Replica groups** are part of the configuration, and derive from the previous ones. While a change is prepared, a record's old and new replicas exchange it.
- **The cluster file** only says who the controller is and whom to ask. Each probe reply states the acceptor's epoch and hash, and no controller acts before such replies have given it a floor.

## Options rejected

| Option | Why not |
|---|---|
| The hash in every value | 8 bytes in 1,200 datagrams: 10 kB more per quiet slot, for ever |
| The roster's digest alone, at no cost | A stored vote has only the roster's ID. After a restart of all, nobody could tell its epoch |
| A start slot fixed in advance | Either it is far ahead, or slow sites are fenced and hold everyone's marks. Readiness adapts to the links |
| A broadcast and acknowledgements of its own, outside the chain | A second acknowledgement tree, and rivals would both be sent to everyone |
| Roles in a stall from the committee's epoch alone | All other members of that epoch can have been removed since. Instead, stalled acceptors that hold a pending configuration ask each other whether it is committed |
| Replica groups computed from the cluster alone | One added site changes nearly every clique: an estimated 36 datagrams per controller |
| A topology argument in every lookup | About 100 call sites in 35 files, of which most need only the committee |
| Refusing to add more sites than `max_excluded` | 100 controllers with t = 6 could not add 20, and t = 0 none. A defect bit in the roster exempts them until they are first listed instead |
| Witnesses of recovery counted in the slot's epoch | Removed members never answer, so removing more than t would block recovery for good. All but t of the members in force include all but t of those that remain |
| Refusing to remove a site that holds load | Retiring a dead site with a hold is a main use. Its requests end, as after a block |
| The new caps and k in the epoch's first slot | Relays have kept only the old k highest offers. One that has become inadmissible, or a higher k, would refuse the slot |

## Measurements

All are simulated, one run each. 980 controllers add 20 and remove about 20, in the storm unless stated. The attachment is random bytes, which do not compress. The time is from the submission to its result.

| Network | Attachment | First version | Final | What changed |
|---|--:|--:|--:|---|
| Reference | 600 B | 5.1 s, slowest slot 106 ms | | |
| Reference | 20 kB | 14.1 s | 13.8 s | |
| 2 Mbit/s trunks | 3 kB | 6.5 s, slots of over 800 ms | 7.1 s, slowest slot 117 ms | The tree crosses each trunk once, not once per site |
| Tiered, origin on 64 kbit/s | 3 kB | 40.3 s, already with one child | 26.1 s | Controllers that timed out attached themselves to the origin and shared its 100 bytes per slot. The waiter that is furthest ahead now goes first |
| 448 kbit/s | 3 kB | | 11 to 12 s; one slot of 151 ms in one run, and of 166 ms in another, both while the new sites started | |

- **Without a change**, `quiet` has 2,006 datagrams per slot before and after, and 120.3 instead of 120.2 kB (200 slots). After a change, each value has one more byte.
- **Sizes.** 1,000 sites with random names take 74 kB, or 25 kB compressed. Adding 20 takes 555 bytes. Compressing takes 3.6 ms, at the origin only; decoding 1.7 ms.
  Deflate was rejected, because its dictionary ends at 32 kB.
- **The first roster as a difference.** A complete roster followed the decision in a second datagram. Each receiver now converts the previous roster itself.
  At 448 kbit/s, the 99th percentile of the first slot fell from 147 and 250 ms to 133 and 136 ms in two seeds; with cellular sites it gains 2 to 3 ms.
  It was built on a wrong guess: the slot of 205 ms that prompted it was late only at a removed controller.
- **New members held the outputs for a slot.** The previous roster does not name them, which read as "listed", so the certifiers waited 300 ms.
- **Backoff hid the only holder.** In 400 campaign scenarios with one change each, no promise failed, and the median change took 8 slots. Two took 160 slots and one never ended: random peers with a doubling timeout seldom hit the origin.
  A download that everyone waits for now keeps its timeout, and asks the origin with a probability of 2/n.
- **A request that came too early.** The origin addressed the slot that its declared delay reaches. On a faster link the coordinators dropped that as inactive, for 11 s. It now always asks for the next slot, early enough.

## Found by the campaign, once it drew changes

| Symptom | Cause | Fix |
|---|---|---|
| All added sites stayed fenced | Without the decided roster they chose idle peers by the initial one, and those were only each other | After a few decisions without a roster, half of the requests go to acceptors |
| A change was abandoned again and again | A replica group had only empty disks and a stopped member, so no new replica could verify its copy | It suffices that every outgoing member has answered. If the stopped one is outgoing, the change still waits for it or for a release |
| A removed site's 0 kW was decided | Its cap of 0 admits 0 | Offers of non-members are inadmissible |
| A dead new site never counted toward `max_excluded` | Its flag waited for the next period of condition changes | The first listing clears it |
| Two panics | Tables of one epoch were indexed by an ID or a committee index of another | Checked lookups |

## One writer for the decisions

`decisions.Table` is read-only, and only the engine has its `Writer`. The marker, the actuation and catch-up get the one to three methods that take their results. Hops are recorded where messages are routed.

## Known limits

- The output state names stale replicas by rank. Remaining replicas keep their ranks, and a new one inherits the mark of the one that it replaces, which errs on the safe side.
  A new replica that missed the hand-over counts as an empty disk, but only until its next restart. Two of those could then verify each other's empty copies, if the site and its third replica have been down throughout.
- An abandoned change does not name the controller that was not ready. That controller's status shows that it is fetching.

## Further rules

- **Distribution.** A configuration is compressed against the previous one, and pulled in chunks of up to 800 bytes down a tree of idle controllers that crosses each trunk once.
  Chunks take at most a tenth of a listed controller's link, so a change must fit that for 2 minutes: about 20 kB on 64 kbit/s.
- **Topology.** A roster belongs to one epoch, and so do its tree, roles and `max_excluded`. Shares and shadow mode follow the applied slot's epoch.
  An epoch's first slot still takes proposals by the previous members, caps and k, because its offers were merged under those.
- **Members.** IDs are never reused. Added controllers start unlisted. Removed ones are unlisted a round before the switch, and certificates wait out their leases; their requests then end.
  Neither counts toward `max_excluded`, unless an added one is still absent after a restart of the whole cluster. Recovery's witnesses are the members in force.
- **Replica groups** keep their members where they can. A change that replaces a replica waits for it, or for a release, if no running member has an intact copy.
- **Catching up.** Decisions and probe replies show a newer epoch, which any peer serves; earlier ones within the retention follow in the background. Meanwhile a controller has no lease and no role, but an acceptor votes.
- **The cluster file** only starts a controller. It becomes epoch 1 if a majority of the acceptors has the same one; after that, the stored or fetched configuration wins.

## New sites that start after their change

In the audit with 1,000 processes, 19 new sites had the configuration after 1.2 to 2.2 s, and were live 0.8 to 1.1 s later; 2 s are allowed in all. No peer holds a new site's cluster file as a base,
so the payload is 10 kB, or 13 chunks. A source serves three per slot: five slots, or nine if two sites have drawn the same acceptor.

Such a download now takes each chunk from another idle peer, until three of them have timed out. That alone was not enough, because it waited for the latest of the sources' random windows
and then missed the earliest. So a source opens its window when such a request arrives, within the range of the draw.

| Slots until the last site has the configuration | One source | Rotation | With the window |
|---|--:|--:|--:|
| Distributors alone, without delay: 19 sites among 1,019 | 9 | 2 | At most 3 (the test's limit) |
| 125 real processes on a loaded host: 2 sites, 15 chunks of 130 bytes | Not measured | 4 | 2 |

Clusters with trunks and payloads of up to six chunks keep one source. A round trip of 20 ms allows few more chunks per slot than before, because a receiver asks for one at a time.
A cluster file cannot replace the download: it lacks the replica groups, the term and the start slot.
