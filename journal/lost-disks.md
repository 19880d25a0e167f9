# Lost disks and the first start

## Problem

With 2t+1 controllers, t are down while 5,000 kW are applied. Then t others stop, the last one restarts with an empty or old disk, and the first
t return. The quorum of promises rose only by the slack, which is 0, so real clusters of 3 and of 31 went to a valid 0 kW. They now wait, and
continue with 5,000 kW when the others return.

## Old disks

An old disk cannot be recognized, so any restarted acceptor may have one. The raise is now at least 1, in the promises and in the horizon read.
The price is that one restart with t down stops a cluster without slack. We looked for a way around it: the acceptor that kept running cannot
vouch for the restarted one, which can have decided with the absent ones behind a partition.

## Empty disks

| Option | Verdict |
|---|---|
| Count it like an old one | Survives only as many as the slack |
| Silent until it learns a decision | t empty disks and t+1 restarted ones never decide: the restarted ones need t+2 promises |
| Flag its promises, and let the coordinator apply the rule | No new messages, but the horizon read needs the same rule, and after a forced start two empty disks could outvote the intact one |
| Silent until it learns a decision, or has read the state itself | **Chosen.** A running cluster sends nothing for it |

The read needs a majority with logs, and one more if one of them has restarted. With t empty disks there is no further one, so it also ends when the whole
committee has answered. Spin shows that one old and one empty disk of three then lose an output; two of three copies are gone in that case.

The cluster cannot tell that case, and so cannot wait in it. Call the acceptors A, B and C:

| Run | Events | Required |
|---|---|---|
| Within the assumptions | All stop at time T. B's disk is replaced. All start | Continue from A and C without an operator |
| Two lost disks | C stops at T, and A's disk is copied. A and B shed load, and stop. A gets the copy, and B an empty disk. All start | Wait |

After the start, all disks, clocks and datagrams are equal in both runs. If C is cut off instead of stopped, it has heard nothing after T in either. Only evidence
outside the disks, such as the equipment's state or a hardware counter, could separate them.

A reply makes the replier's further votes up to the reader's floor late. Without that, Spin loses an output with two empty disks in turn: the first
votes, is erased, and reads before the second votes.

"Not caught up" must survive a restart. We planned a marker file, then a log entry. Neither is needed: such an acceptor writes nothing, so
the log stays missing or corrupt until it has caught up.

Wrong guess: all corruption can count as a lost disk. A power cut that tears inside a sector damages the last append, and can do so on every acceptor
at once. With 4 of 11 acceptors down, one such log delayed service for 9.6 s, until they returned. Damage in the last append now counts as an old disk.

## First start

| Evidence | Verdict |
|---|---|
| A majority is empty | One lost disk and one site that never ran restore load |
| All acceptors are empty | One missing acceptor of 67 blocks the start, and 933 controllers with data are ignored |
| The time since `init` | Sites start weeks later, and a disk can be lost on the first day |
| A marker that the node writes beside the cluster file | A reinstalled site looks new |
| A token from `init` that the node removes | Exact, but needs a writable directory. **Chosen where it exists**, and only while nobody has data, since it can be copied again |
| More than `max_excluded` + t controllers without data | An applied output was on all but `max_excluded`, so this needs more than t lost disks. **Chosen otherwise** |

Two of three sites with read-only files and empty disks are the same state for a new cluster and a damaged one. That case needs `gridpact resume`.

`resume` first makes each acceptor read the state from all that answer. Declaring the disks current at once would let a quorum of empty ones miss the intact one.

## Tests

3,400 simulated runs of 3 to 100 controllers had 2 to 10 faults each, 45% of them restarts of the whole cluster, with up to t empty disks and one old one.
None broke a promise. One never recovered: with 15 of 31 disks empty, their repeated probes took all turns, and the read never reached the whole committee.
They now share the turns with the others, and the last 1,000 runs, that one included, pass.
