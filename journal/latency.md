# Decision latency

All figures are simulated unless they say "real": 1,000 controllers, reference link. Each option is one change to commit 8a70d6d's engine,
on one seed: 4,000 storm slots and 240 calm slots. [Benchmarks](../docs/benchmarks.md) has the current figures.

## Roofline

With our 55-byte datagrams, the postal model gives 79 ms for collecting, voting and spreading; the votes overlap the proposals. With 64 bytes
and no overlap it is 88 ms. At 0.1% loss most slots lose a decision datagram, so the last controller needs a timeout and a round trip on top.

## Where the time goes

| Phase | Calm | Storm | Why the storm is slower |
|---|---|---|---|
| Collect | about 28 ms | 43 ms | Most controllers propose nothing and stay silent, so the deadline ends the phase |
| Propose, sync and vote | about 29 ms | 29 ms | Bound by 34 votes on one ingress |
| Spread | about 29 ms | 29 ms | |
| Repair, for the last controller | | 15 ms by the parent's retry (median slot), 27 ms by the pull (p99) | |
| Total | 86 ms | p50 117 ms, p99.9 129 ms | |

The first version already met 150 ms in the simulator. The misses were on real processes, and each had one cause:

| Cause of a real miss | Share | Fix |
|---|---|---|
| A large roster delta after a host stall | 2 of 400 slots | The delta follows the decision (`gossip-schedule.md`) |
| The decision queued behind a needless proposal | 2 of 400 near misses | Wait while most reports are votes (`consensus.md`) |
| Other work on the host, even at idle priority | 1% to 14% of slots | None: measure on an idle host. No promise broke |
| Two dead coordinators | every such slot | End round 1 early (`two-coordinators.md`) |

## Options, each by itself

| Change | Gain | Cost | Kept |
|---|---|---|---|
| Pull the decision from peers | Storm misses 29 → 0; p99.9 180 → 129 ms | A few datagrams; 4n in a late slot | Yes |
| Pull from two peers, not one | p99.9 138 → 129 ms; outputs differ 0.41% → 0.03% of the time | 278 datagrams per storm slot | Yes |
| Parents retry silent leaves | Storm p50 127 → 117 ms | 3 datagrams per slot | Yes |
| Pull the certificate | Applied 29% → 72%; outputs differ 58% → 0.03% | 548 datagrams per storm slot | Yes |
| No gather in round 1 | Calm p50 98 → 86 ms, and 201 datagrams | A second ballot in round 1 | Yes |
| Postal tree, against fan-out 10 | Calm 88.3 → 85.7 ms; storm p99.9 133 → 129 ms; applied 61% → 72% | 50 datagrams | Yes |
| Unlist after one wave, against always via suspect | Applied 56% → 72%; depth 1 p99.9 1,478 → 736 ms | The evidence rule in `liveness.md` | Yes |
| A second path for proposals that can win | Dips under a standing proposal 16 → 0 in 4,000 slots; highest wins 99.68% → 99.95% | 45 datagrams per storm slot | Yes |
| Move roles away from weak links | `weak-links.yaml`: misses 33 → 0; slots that count out a healthy controller 545 → 0 | About 4 datagrams per slot | Yes |
| A second path for every proposal | Covers the first slot of a new highest | Calm 86 → 101 ms, 1,002 datagrams | No |
| 24 top-level relays, not 16 | 0.4 to 0.7 ms | 51 to 65 datagrams; more acknowledgements on the certifier's ingress | No |
| Propose to 40 acceptors, not 67 | 162 datagrams | A miss (203 ms) when 10 acceptors die at once; 3 misses when 30 do | Only under a small budget |
| Five coordinators in round 1 | See `two-coordinators.md` | 172 datagrams | Switch, off |
| 2 ms more for the collection | 4 ms of clock skew no longer costs a round | Storm p99.9 127 → 129 ms | Yes: promises come first |

We guessed that the fixed fan-out of 10 would cost only its 3 ms. It also pushes the wave past the time by which a silence counts as early, so
each crash costs two slots instead of one. The same cliff lowers the applied share on every link that is slightly slower than the reference.

Not built: chains of leaves, and votes sent straight to the relays. The first adds a hop to the last controller's path. The second costs
67 datagrams per extra receiver, and the ingress of 34 votes is the bottleneck either way.

## Weak links

The first test compared a padded echo with the configured link. Across real machines every link was 2 ms slower than configured, so a third of the
cluster was weak, which is the cap, and the rest asked to be in every acknowledgement. A link is now weak only if it is also slower than its peer's, and
a wave carries at most 8 changes.

## The frontier

Moving the pull earlier, by up to one hop, where that lets the repair meet the deadline, extended the rate limit from about 700 to 640 kbit/s.
512 kbit/s is out of reach: p50 is 157 ms against a roofline of 110 ms. The largest part of the gap is the collection deadline, which is sized for a slot
in which everyone proposes. Next we would size it from the previous slot's traffic, then let the three announcers share the top level.

## Separate machines

Two runs over eleven virtual machines, each with one host lost, gave 99.875% (800 slots, an earlier commit) and 99.33% (1,200 slots). The lost host cost
no slot in either. In the second run most late controllers that we looked at were on two of the hosts, which points to stalls of those machines.
A disk capped at 20 operations per second blocked the history write, and with it the event loop, for seconds. A write-behind queue would keep such a controller
relaying, but the engine also reads the history in each slot, so it needs a cache in front of the store. Not built.

## The 10,000-slot run on real processes

Slots 0 to 8,995 had 3 misses. Then the first decision moved from 72 ms to 78 to 85 ms, and stayed there, for 270 more. We suspected something that ages: the vote log
wraps every 2,048 votes and no history segment ended there, so neither fits. The host delay in the traffic records rose from 2.8 to 10.6 ms at the median, and was
the same for processes under 60 s and over 2,000 s old. Steal time was 3 cores in the next measurement, and 1 core in a fresh storm of 720 slots that had no miss.
We did not record steal time during the run, and cannot rule out the launcher. The run must be repeated, with steal time recorded.

It also showed a real fault at normal speed: when part of the host stalls for about 30 ms, some link is offered up to 141 datagrams. We suspect a certifier, whose polls and
late acknowledgements then arrive together. And a controller that restarts re-marks the last 64 slots, so one bad certificate makes up to 64 slots count out a healthy controller.
