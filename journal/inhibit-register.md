# The register of inhibits

The [protocol reference](../docs/protocol/inhibits.md) has the present rules.

## Problem

In f25f110d a site's inhibits were a file in its own directory. Three witnesses and the acceptors stored a **stamp**, a digest of that file, under the site's ID.
Feeders and inhibits caused 86 of the last 238 bugs. These were the causes:

- A digest shows a loss, but cannot repair it. So a new disk needed an operator, and an old one revived an inhibit that had ended (G7).
- The stamp belonged to the site. A breaker that moved had to be guessed from names and points, in up to 32 earlier epochs. The guess was wrong in both directions (N734, N931, N933, N1103).
- A site with a new directory, which every site of a new cluster has, waited for its witnesses. Spokes that could not reach each other never commanded a breaker (G1).
- Each site sent its stamp to each acceptor. 500 inhibits put 536 datagrams on a link of 128, and made 22 of 60 slots late (N1223).
- The logic was in the node, so the simulator ran a copy of it.

## Options

The times are derived for 2,500 sites and a quarter of an acceptor's link.

| Option | 500 inhibits | Why not |
|---|---|---|
| An ordered log of all feeder events, decided in batches | 4 s | It needs compaction, and a gateway that echoes commands |
| A record of each site on all acceptors, with read and write quorums | 4 s | It needs its own handover and its own recovery from lost disks. Holds had such replicas, and lost them after 33 bugs |
| Shards of 7 acceptors | 0.5 s | With 30 acceptors down, 38% of the shards lack a majority |
| **One snapshot, whose hash is decided** | 4 s | Chosen. Any copy can be verified, and the output chain orders the versions. A confirmation waits for a slot |

## What differs from the first design

| Question | First design | Built | Why |
|---|---|---|---|
| Layout | Three bits for each row of the table: 27 kB for 30,000 feeders | Entries by ID, only for what differs from the site's default | A dense snapshot means nothing without its table, and is large even if nothing is inhibited |
| A site's inhibit | A bit on each of its feeders | A state of the site, which a feeder takes along when it leaves | A site with an empty disk must know whether a new feeder is inhibited too |
| Merging the file | `inhibited` beats `clear` | The register wins, unless the inhibit is newer than the site's last write | The first rule is G7 itself |
| Ending an inhibit | Confirmed by the local disk | Needs a decided write too | Otherwise a new disk revives it |
| Forwarding | Every second slot, directly to the keeper | The first write of a slot at once, through a tree | Modbus allows 400 ms, and 60 acceptors would fill half of the keeper's budget |
| The keeper | The first listed acceptor | Rotates every 32 s | One that is listed, but reaches no majority, would block all writes |
| A reset at a running site | It stops until it has read | It goes on, and only rewrites | Its file has every inhibit that it has confirmed |
| A table change | Every site reads again | Only a site with a new ID, or one that has skipped an epoch | A feeder can only have been elsewhere in an epoch that the site has missed |
| Reading | Always from an acceptor | Not if the reference says that all is clear | A cluster without inhibits then needs no datagram, and commands at its first slot |
| A restore from copies | A reset | The same, by marking later states as lost, as `resume` does | Dropping the copied snapshots was not enough: the initial snapshot needs no copy |
| A snapshot that nobody has | Not covered | The keeper drafts a reset | Otherwise no restarted site would ever command again |

## Measurements

Simulated on the reference link, from the command to the confirmation. The commands were spread over the slot.

| Sites, acceptors | Inhibits | Fastest | Median | Slowest | Busiest link, of 128 datagrams |
|---|---|---|---|---|---|
| 40, 7 | 42, one or two at a time | 92 ms | 158 ms | 334 ms | 28 |
| 1,000, 67 | 60, one at a time | | 263 ms | 413 ms; 1 above 400 | 61 |
| 1,000, 67 | 500 at once, during an order | 339 ms | 1,048 ms | 1,723 ms | 71 |
| 2,500, 67 | 500 at once | 346 ms | 1,339 ms | 2,222 ms | 50 |

No slot was late or over budget in any of them. These runs precede the 3 ms for which a site now collects commands.
The limit for one inhibit is the wait for the next cut-off, 0 to 250 ms, plus a decision and a replication of about 130 ms together.

At first an operator's write always left at once. The campaign then sent 142 requests in one slot to each of 3 acceptors, with a budget of 96.
Sites now take turns if the committee is that small. The change is in force meanwhile, so only the confirmation waits:

| 1,000 sites | One inhibit, median and slowest of 13 | 500 at once, slowest |
|---|---|---|
| 5 acceptors | 394 and 892 ms | 2,889 ms |
| 3 acceptors | 893 and 1,392 ms | 1,892 ms |

On 7 real processes on loopback, 20 Modbus writes took 185 ms at the median and 311 ms at most (`repro/benchmarks/modbus_inhibit_time.py`).
Two commands in one request first took two writes, and so two slots. Collecting them for 3 ms ended that.
Commands at different sites in the same slot still take two slots, because the keeper has one draft at a time. A Modbus master then gets exception 11, and repeats.
With default libmodbus masters at all 7 sites, each writing about twice a second, 84 commands met 30 such exceptions, and took 351 ms at the median and 648 ms at most. No read failed.

| Cost of the reference, simulated | Before | After |
|---|---|---|
| Bytes of a quiet cluster | | 0 to 0.7% more |
| Median time to act on a change, 1,000 sites, after one inhibit | 198 ms | 198 ms |
| Runs with four rises, of 36, in which a change took 250 ms | 5 | 17 |

The last row is the price of 11 more bytes in the state, from the first write or reset on, so also after an upgrade. The delta of a rise has 32 bytes instead of at most 26,
because the reference lies between two changed parts. At the end of the state it would take about 2 bytes less (derived, not tried).
Those runs precede the [action certificates](../docs/protocol/action-delay.md). With them, each of 144 changes took 174 ms, both with and without an inhibit.

## The model

`model_test.go` runs the real `Site`, `Replica` and `SelectReference` with 2 sites, 3 feeders and 6 controllers.
Each of the 14 weakened rules fails, the rarest at seed 2,111. A fifteenth, trusting the file across skipped epochs, did not fail in 20,000 histories:
it needs two moves, an inhibit and a reset within one absence. A scripted test covers it.

CI runs 400 histories of the real rules. 100,000 pass. Longer runs than CI's found two faults of liveness, and none of safety:

- Seed 9,615: a site lost all its feeders while its own inhibit was unconfirmed, and the command never got an outcome.
- Seed 25,872: a delayed chunk made an older snapshot the base of every fetch, so an acceptor got the same update for ever.

The model has no trees, timers or budgets, and takes the output chain for correct. The engine's tests and the feeder campaign cover those.

Two runs show that a reset together with an unrecognized old disk can lose an inhibit. In one, a site stores "clear", and later confirms an inhibit. Its disk is set back, and
the cluster resumes without the acceptors' disks. In the other, the inhibit was never given. All disks are then equal. Asking an operator in both would stop every site after each reset.

The feeder campaign found a backup that revives an ended inhibit without a reset. An inhibit that is set before the site's read has no slot yet, so it counts as newer than any write.
A disk that is copied in that interval keeps it so. The site's clock could date it, but a wrong clock would then end an inhibit, which is the worse error.

## What went wrong

- **The first real cluster confirmed nothing, in one run of three.** Wire version 8 is 0 in the header's three bits, and a kind above 31 is 0 in the other five. So such a datagram began like a
  proof of a replaced key, and the node dropped it if its length fitted too. The draft had that length. The simulator has no such proofs. They now begin with a byte that no neighboring version uses.
- **Four of 40 campaign runs stalled or were late.** `roster.NewSet` sorts its argument, which was the committee of the shared configuration. Its order is part of each datagram's tag, so
  controllers that decoded the configuration later took the others for forgers. The first guesses, a split among the coordinators and a broken delta, were wrong.
- **The register first forgot a site without rows,** and the model assumed so too. A model tester moved the only feeder of an inhibited site, replaced its disk, and gave it a new feeder, which got commands.
  Only `clear` sites are forgotten now.
- **Converting `inhibits` with the other files failed on a full disk,** where an upgrade must work. The converter now only passes the result to the engine, which stores it.
  A crash in the first milliseconds, at a site that never had that file, leaves the site `unknown`.

## For the rows of absent sites

They have [since been built](absent-site-rows.md).
A snapshot ends with its lists, so a later layout version can append one. An update would carry the rows beside the writes, and the keeper, the relays and the fetch need no change.
The keeper must then also draft without a write (`needsKeeper`), and `KindClear` must go on describing only the inhibits.
Sites send to acceptors in one place, `sendRequest`, which is where a hub would relay.
