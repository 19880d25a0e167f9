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
At 512 kbit/s, p50 was then 157 ms: 57 to collect, 45 to vote, 40 to spread, and 15 to 28 to repair.

We guessed that the collection deadline was the largest part of the gap, because it is sized for a slot in which everyone proposes. On paper, a deadline
for sparse slots gains only 10 ms of the 20 needed, since 16 top-level offers then queue at once on each coordinator. Sizing it from the previous slot
would also fail in the slot that matters most, when everyone starts to propose. Not built.

The repair was the part to cut. A pull costs a timeout and a round trip, and a copy sent unasked costs one hop. Each controller now sends the decision to two others, a third of
the tree apart. One copy is not enough: by calculation, both paths to some controller would fail in about 0.5% of the slots. Storms of 600 to 1,500 slots:

| Link | Without copies: on time, p99.9, datagrams | With copies |
|---|---|---|
| 512 kbit/s | 36%, 171 ms, 4,876 | 100%, 148 ms, 6,653 |
| 9 ms | 36%, 167 ms, 5,720 | 100%, 141 ms, 7,152 |
| 10 ms | 36%, 177 ms, 6,258 | 99.9%, 150 ms, 7,959 |
| Reference | 100%, 129 ms, 3,999 | 100%, 108 ms, 5,924 |
| Reference, with stalls of up to 55 ms in half of the slots | 99.75%, 153 ms, 4,168 | 99.83%, 150 ms, 6,037 |

Copies are automatic only where the tree meets the deadline and a pull does not. Our first rule also required the copy's hop to fit, by worst cases, and so left out 512 kbit/s
with a budget of 64, where copies raise the on-time share from 37% to 99.87%. On the reference link they buy margin for metered bytes, so they are the switch `copy_decisions`.

The copies broke two timeouts. At 256 kbit/s they delayed the leaves' acknowledgements past the parent's retry, so that lossless links were judged lossy;
the retry now allows for them. And certifiers polled while 16 acknowledgements were still queued on their own ingress. That had happened before, but now in every
slot. A certifier now postpones its first poll while acknowledgements arrive back to back: 1,711 → 1,248 datagrams per slot at n = 126, 512 kbit/s and 10 ms.

## Outputs on slower links

The frontier runs showed outputs that differed for 5% of the time at 9 ms, and 0.8% at 512 kbit/s, with or without copies. There, many certificates are issued after
the scheduled pull and act one boundary later. A controller that lost one got its marks from the next certificate, whose boundary is later again.

| Option | Cost | Result |
|---|---|---|
| A second scheduled pull | 2n datagrams after each failed wave | Not built |
| The parent sees the low level in an acknowledgement, and sends the certificate | None | Not built: fails when the parent lacks it too |
| A flag in the next Decide says that the certificate was spread | One bit | 9 ms: 12,053 → 58 ms of 250 s. 512 kbit/s: 0.8% → 0.02%. Kept |

Where certificates are issued just at the last instant for a boundary, two certifiers can name different boundaries. A controller that lost only the earlier
certificate saw no reason to pull, and acted a slot late. It now asks for one that acts at the next boundary, and peers answer only with such a one. At 512 kbit/s and a budget
of 64, outputs then differed for 334 instead of 2,082 ms of 375 s, for 300 more datagrams. Holding the later certificate back instead would have put it into the next slot's collection.

## Needless pulls on slow links

With copies, 4 of 25,000 campaign runs exceeded the checker's mean cost. A scan of 7 sizes and 14 links without faults found 10 such links, and two causes that predate the copies:

- The pull moved up to a whole hop earlier, but the slack in the schedule is about 12 ms whatever the delay. At 16 ms everyone pulled the decision in every slot: 10.7n datagrams.
  It now gives up only the computed slack: 8.0n, with copies.
- Where the wave always just misses the first boundary, everyone pulled a certificate that was still on its way: 9n to 12n. A better static estimate separated most links, but took one with
  90% applied slots for hopeless, and the workload moves the limit by 15 ms. A controller now skips that pull after 32 deferred certificates in a row: 6n to 10n. The scan then had no failure.

Links on which about one certificate in seven is in time still pull in every slot, and cost 8n to 11n (seeds 610046, 615714, 622220). Pulling less would let outputs differ, so the bytes lose. The checker's limit stays.

## Separate machines

Two runs over eleven virtual machines, each with one host lost, gave 99.875% (800 slots, an earlier commit) and 99.33% (1,200 slots). The lost host cost
no slot in either. In the second run most late controllers that we looked at were on two of the hosts, which points to stalls of those machines.
A disk capped at 20 operations per second blocked the history write, and with it the event loop, for seconds. `write-buffer.md` has the fix.

## The 10,000-slot run on real processes

Slots 0 to 8,995 had 3 misses. Then the first decision moved from 72 ms to 78 to 85 ms, and stayed there, for 270 more. We suspected something that ages: the vote log
wraps every 2,048 votes and no history segment ended there, so neither fits. The host delay in the traffic records rose from 2.8 to 10.6 ms at the median, and was
the same for processes under 60 s and over 2,000 s old. Steal time was 3 cores in the next measurement, and 1 core in a fresh storm of 720 slots that had no miss.
We did not record steal time during the run, and cannot rule out the launcher. The run must be repeated, with steal time recorded.

It also showed a real fault at normal speed: when part of the host stalled for about 30 ms, some link was offered up to 141 datagrams. The overloaded controllers came in
threes, so they were the certifiers. A certifier sized its polls by the ingress that was left, but did not count the replies that were still to come, and stalled controllers answer all at once.
In a simulation that pauses 100 to 900 controllers for 15 to 55 ms in every second slot:

| Change | Slots over budget, of 1,200 | Outputs differ |
|---|---|---|
| Before | 150 | 23 s, because a full ingress also drops the certificate |
| Unanswered polls count against the ingress | 2 | 0.11 s |
| Pulls avoid controllers with a root duty | 0 | 0.12 s |

We feared that polls to dead controllers, which are never answered, would starve the others. With 30 dead at once, the applied share stayed at 92%.

Eight of the ten slowest slots before the slowdown fell into the first 840, in which the controllers' logs filled their 64 MiB file. All 1,000 controllers logged each absent peer
2 to 4 ms into a slot. They now do so at a random time after the decision. We did not measure this change by itself.

A controller that restarts re-marks the last 64 slots, so one bad certificate makes up to 64 slots count out a healthy controller.

## A dead top level

The audit killed all relays and certifiers of a slot at n = 100, t = 20, and the decision took up to 672 ms; simulated, up to 1,148 ms. Each later round announces into the same dead tree.
Acceptors could pull from the announcers, or announcers could also address some second-level relays. Either seeds about a tenth of a large cluster, from which two pulls do not reach everyone by 150 ms.
Not built; the guarantees state the limit. At n = 1,000 it takes 19 particular controllers at once.

## The second 10,000-slot run

At `cbd1ad6`, seed 7272, with steal time recorded: 6 misses, 99.94%, and no link over budget. Host delay had no trend over the 42 minutes, which clears the launcher. In five misses the
hypervisor withheld 6 to 8 cores. A rehearsal of 1,000 slots beside other jobs had 442 misses with up to 14 cores withheld for a minute. Its first 225 slots, without steal time, had none, and
the cluster recovered by itself each time the host did.

Separate machines show the same dependence: 94.1% in one run, whose misses fell where steal time tripled, and 99.92% in the next. Three more runs between them gave no result:
their histories were not copied off the machines in time. In another the hosts had different start times.

At 4% loss, the applied share fell from 20% to 4%, and at 3% from 63% to 54%. Two changes can be the cause, and we did not separate them: lost polls now use up a certifier's quota,
and `applied` now counts only a slot's own boundary.
