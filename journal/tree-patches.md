# A controller of 10,000 sites: patched trees, memory and long lists

## Problem

A new slowdown made every controller rebuild its whole tree between receiving the decision and forwarding it. At 10,000
sites that takes 11 to 18 ms on a server core, and [collapses shared hosts](cpu-model.md). Listing or unlisting sites
only builds a layout, in 0.04 ms.

## Options

| Option | Result |
|---|---|
| Tune the complete build | Its profile is flat over a dozen passes; about 2 times at best (estimate) |
| Build in the background, and treat the roster as late | Not built. All controllers of a host still build at once |
| Announce a slowdown 32 slots ahead | Not built. The slow site would be fenced for 8 s |
| Compute positions from ranks, on demand | Not built. It is the only way without any per-site work, but replaces every pass |
| Patch the tree without slowdowns; slow leaves stay in place | 1 ms, but a late slow leaf cost one more slot of action delay in 1 of 10 cases |
| **Patch, and swap slow links with the earliest equal leaves** | 1.1 ms for 3 slowdowns, 3.2 ms for 152. The action delay equals the complete tree's in all 10 cases |

A patch runs the passes of a complete tree, but only over the changed positions, their ancestors, and the latest
position of each kind, which supplies the maxima. Most of its time is the copy of the positions, which still grows with
the cluster. Deriving every acceptor's position again cost 0.7 ms, so that happens only if the quorum's link changes.

Simulated, one seed, on one build with and without patches:

| Scenario | Complete | Patched |
|---|---|---|
| `ten-thousand-storm`, three slow links, factor 2, 50 per core: on time | 40% | 94% |
| The same: slowest decision; valid; cores | 12.2 s; 39%; 116 | 173 ms; 80%; 60 |
| 2,500 sites, 80 slow links, free CPU: decision p50 and slowest | 114 and 146 ms | 121 and 146 ms |

The complete build remains below 2,000 members, for slowdowns at over 5% of them, for a lower rate of the whole network or
a delay from 8 ms on, and when too few of the best links are listed.

## Work off the slot's path

The next rotation's tree (25 ms at 10,000) and a pending configuration's topology (50 ms) are now built on another
goroutine. A controller states that it is ready for a configuration only afterwards, or a slow one would build the
topology twice. Decoding a configuration (12 ms) and comparing it with the cluster file (18 ms) are still on the event loop.

## Memory

A real controller with a cluster file of 10,000 sites, without a quorum, had 35 MB of anonymous memory, and now has 15 MB.

| Change | Gain |
|---|--:|
| Drop the tree and the shape that the digest samples | 4 MB live |
| Share the site list of the file and the epochs; keep the attachment only in its record | 2 MB live |
| Free memory after the engine's start, and limit the heap's growth to about 3 MB | The rest |
| Evict trees that no recent slot has used | 2 MB each, after link changes |

Parsing the YAML file still peaks at 60 MB, for 0.12 s. While slowdowns keep changing, each cached patch takes 2 MB.

## 2,000 absent sites

2,000 random ids take a bitmap of 1,250 bytes, so with 150 slow links the whole roster fitted no datagram. If the
receiver was due an echo, the sender split off the echo, added a new one, and looped until its memory ran out. Rosters
now travel in parts. A shorter code for sets (about 900 bytes) would only have moved the limit, and dropping conditions
would have lost maintenance flags. With 2,000 sites killed and restarted, and 150 slow links, 96% of 70 simulated slots
are on time, and the outputs are valid for 96% of the time.

| At 10,000 sites | Time or size |
|---|---|
| Rendering the cluster file, for `config show` and `config apply` | 1.5 s and 360 MB allocated; now 0.1 s and 8 MB |
| `gridpact status` | Two lines per absent site; now 32 of each kind |
| `/v1/status`; `/v1/fleet` (test backend) | 2 ms, 430 kB; 4 ms |
| The dashboard's snapshot (test backend) | 22 ms, 840 kB |
| `check` of those 70 slots | 10 s, 170 MB. Two thirds is spent on each record's list of excluded sites |
| Log | At most 32 entries at once, as before |

## Next steps

- Patches have since come to share their positions. [10,000 real processes](ten-thousand-processes.md) has the later runs.
- A coordinator can build complete trees for trial slowdowns of the network, 25 ms each.
- `/v1/cluster` and the dashboard build a second topology, of about 4 MB. The snapshot should list only changes.
