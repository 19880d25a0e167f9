# Configuration epochs

## The problem

At b1f4541 every tag bound all cluster parameters. Changing a link needed a full stop, and adding a site a new cluster without its history.
This entry covers every change but that of the committee and of `max_faults`.

## The design

Each value carries a `model.EpochState`, which a slot inherits from its predecessor like the output state. It takes no byte in epoch 1, one byte afterwards, and about 11 during a change.

| Stage | The value names | Each controller | Ends when a certifier's round shows |
|---|---|---|---|
| Stable | The epoch | | (A coordinator takes an origin's request) |
| Preparing | The epoch, and the next one's hash | Fetches the configuration, builds its tree, syncs it, and takes over its new replicas. Until then its acknowledgements say so | That all who acknowledged are ready: the certifier drafts the new epoch's first roster. Or that nobody holds the configuration, or 60 s have passed: the change is abandoned |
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
