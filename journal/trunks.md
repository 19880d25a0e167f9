# Narrow trunks

All figures are simulated, and times are in milliseconds. `trunk-collapse` has 300 sites in 6 zones, and `trunk-collapse-1000` has 1,000 in 20.
The 50 sites of a zone share 1 Mbit/s. [The reference](../docs/protocol/trunks.md) has the rules.

## The cause

The simulator's datagrams were counted by slot, message and trunk.

1. **Copies.** At 1,000 sites a repair would miss 150 ms, so each site got two copies in every slot, and that rule ignored the trunks.
   1,913 of the 2,000 copies crossed one, beside 235 edges of the tree.
2. **Queues became delays.** With seed 2, 127 sites had a recorded delay before the first measured slot, and 248 after seven more. Each change sent a roster to everyone.
3. **Pulls.** A late slot then made every site ask other zones: up to 4,900 pulls in a slot. The trunks were offered 90 to 160% of their rate, and queued for up to 1.7 s.
4. **The start.** At 300 sites the collapse preceded the first request. The 67 acceptors' clock probes and polls took 125 to 137% of the trunks. The queue widened the
   clock frames, so the acceptors read again. The cluster took a stride, which leaves two more slots of action delay for up to 256 s.
5. **Crashes.** A spare came from any zone, so the datagrams of a replaced relay's children crossed two trunks: 190 decisions per slot instead of 30, with four entries per zone.
   The certifiers added 300 to 575 polls per slot.

## Did action certificates make it worse?

They do not start the collapse: f25f110d collapsed within 35 slots in each of four seeds, and the traced run had no action mark at all. `trunk-collapse-1000`, seeds 1 to 8:

| Build | Violations by seed | Sum | Valid |
|---|---|--:|--:|
| f25f110d, [as measured before](action-deadline.md) | | 25 | 75% |
| With action certificates, just before this work | 6, 1, 10, 3, 9, 4, 0, 41 | 74 | 66% |
| The same, but the action time is the whole action delay, so leases are long | 3, 7, 8, 4, 5, 5, 2, 0 | 34 | 73% |
| The same as the second, but without `OutputExchange` | 11, 2, 9, 2, 4, 3, 12, 0 | 43 | 69% |

The sum depends on whether one run stays collapsed: without seed 8 it is 33 against 34. So eight seeds do not establish more violations.
The shorter lease probably explains the lower validity, but single runs range from 51 to 88%.

## What each change gains

Alone, in `trunk-collapse-1000` with 60 slots and seeds 1 to 3:

| Change | On time | Valid | Slowest shed |
|---|---|---|---|
| None | 2 to 7% | 39 to 80% | 4,750 to never |
| Copies within the zone | 100% | 100% | 428 to 475 |
| Pulls within the zone | 0 to 30% | 54 to 70% | 7,250 to 8,000 |
| A delay across a trunk must last 2 s | 15 to 70% | 35 to 95% | 664 to never |

In `trunk-collapse`, which had no copies for leaves, each row adds to those above it:

| Change | Seeds | On time | Runs that shed within 750 |
|---|--:|---|--:|
| Those three, and probes paced by the trunk | 5 | 93 to 96% | 0 |
| One gather in four slots of a stall | 6 | 86 to 95% | 5 |
| Copies if a repair would end within a hop of 150 | 6 | 97.5 to 100% | 5 |
| Polls of restarted acceptors paced by the trunk | 20 | 100% | 20 |

Before the last row, none of six runs shed within 750 without the pacing of the probes, and two with pacing only after a late reply.
Before the second row, leaving out the local pulls cost up to 5 points on time, and leaving out the meter's rule up to 17.

In `trunk-crashes`, with 120 slots and seeds 1 to 7. Without the three changes, three runs of 160 slots shed in 2,250 to 26,000.

| Change | Runs with a median shed of 1,000 | Slowest shed |
|---|--:|--:|
| Spares from the relay's zone | 3 | 3,500 |
| Also a certifier's polls within a quarter of a trunk | 3 | 2,000 |
| Within an eighth instead | 1 | 2,000 |
| Spares, and four entries per zone | 1 | 3,750 |
| **Spares, an eighth, and four entries** | 0 | 563 |

## Results

| Scenario | Runs | Violations | On time | Valid | Median and slowest shed |
|---|--:|--:|---|---|---|
| `trunk-collapse` | 12 | 0 | 100% | 100% | 261, 261 |
| `trunk-collapse-1000` | 3 | 0 | 100% | 100% | 265, 265 |
| `trunk-crashes` | 10 | 0 | 97.5 to 99.4% | 99.7% or more | 261, 761 |
| `bad-day-wired`, seed 1, only the first 100 slots | 1 | 0 | 88 → 100% | 99.8 → 100% | 398, 5,164 → 300, 300 |
| `trunk-collapse` at 700 kbit/s | 5 | 0 | 71 to 83% | 100% | 329, 471 |
| `trunk-collapse` at 500 kbit/s | 5 | 1 | 0 to 19% | 100%, but 62% in one | 1,250 to 1,500, 2,250; in that one 4,250, 14,500 |

Only seeds 1 and 2 of the first three rows had been used to choose the rules.

## What failed

- **Two entries per zone.** At 1,000 sites the relays' bursts made the median decision take 150 instead of 101, and 48% of the slots were on time. Three entries took 115, and four 108.
- A limit on the entries of every cluster raised the action delay where a tenth of the links have 64 kbit/s. Those need the heads' early sends, so the limit applies only to equal links.
- Pacing the probes alone moved the start into more late slots, and gave four of five runs at 1,000 sites a stride.

## What it costs

- Behind a narrow trunk, an undeclared delay between zones is recorded up to 2 s later.
- A mass start, and the end of a stall, can take longer: the first decision came in slot 8 instead of 4 at 1,000 sites, before the polls were paced, which adds more.
- `trunk-collapse` now has copies in every slot: about 1,675 datagrams instead of 1,080, and 1,470 with four entries. `trunk-collapse-1000` has about 4,360.
- With four entries, the median decision at 1,000 sites takes about 110 instead of 102.

## Subtrees per zone

On unequal links the entries had no limit, and relays below relays ignored the zones. A decision of `bad-day` crossed the trunks about 900 times, or 36 times per zone.
Each zone now has its own subtrees. In the first 100 slots of `bad-day`, before the CPU factor was declared, that alone gave:

| | Before | After |
|---|--:|--:|
| Wired sites' slots on time | 87% | 98% |
| Entries of a decision per zone | 36 | 4 |
| Peak load of a trunk | 97% | 20% |
| Action time | 361 | 347 |
| Mismatch | 244 | 104 |

**Two entries per zone were tried again, and lose.** The action time rises from 347 to 367 in `bad-day`, from 188 to 245 in `trunks`, and from 266 to 326 in `trunk-collapse-1000`.
An entry's burst grows with its children, and decisions are only a tenth of a trunk's bytes. Proposals and votes are most of the rest, and must cross.

## The collapse at 500 kbit/s

The probes of the start took 110 to 135% of the trunks. The queue was recorded as a delay of the network, which raised the action delay to 15 slots.
Catch-up, checks of the delay and `OutputExchange` then kept the trunks full, and each faster roster made all sites probe again.

| Build | Runs | Collapsed | Median and slowest shed |
|---|--:|--:|---|
| Before | 5 | 1 | 1,250 to 1,500; 14,500 |
| Subtrees per zone | 7 | 0 | 1,250 to 1,500 |
| Also, only datagrams that cross a trunk count toward a stride | 4 | 1 | |
| **Also, background requests and probes take a share of the trunk** | 10 | 0 | 425 or 1,000; 1,500 |

## The first pull

With a declared CPU factor, the schedule of `bad-day-wired` expects a decision so late that its first pull came at 144 to 188. Decisions arrive at 88 to 110.
So each lost datagram missed the deadline, and 86% of the slots were on time. The pull now follows the measured arrivals. Two full runs have 99 and 100% on time.

In the first 140 slots of `bad-day`, the wired sites missed these slots, with seed 1:

| Rule | Slots missed |
|---|--:|
| No early pull if two of the last eight decisions were late | 8 |
| The same, but a subscription at the median arrival after a pulled decision. Dropped | 8 |
| No early pull only if the median is late | 5 |
| **Also, relays pull as soon as the decision is later than usual** | 2 |

Two other seeds also miss two slots with the last rule. Full runs with seed 1 and two new seeds:

| Scenario | Wired sites' slots on time | Median and slowest shed | Valid |
|---|---|---|--:|
| `bad-day` | 99.5% | 535, 624 | 99.98% |
| `bad-day-wired` | 99.5 to 100% | 201, 295 | 99.9% |

## A zone returns

Eighty random combinations of gateway CPUs, trunks, LTE, outages and slow flash all started, and broke no promise. The median of their slowest sheds is 500.
The six with the least validity had trunks below 1 Mbit/s. The worst took 12,250, after a partitioned zone had returned, and so did one seed in 24 on supported trunks:
`trunk-collapse` with `max_excluded: 149`, an outage of 300 in every slot, 20 power cuts, and a partition of one zone for 4 s.
No site of that zone was listed, so every pull and every fetch crossed its trunk.

| Variant | Seeds | Valid | Slowest shed |
|---|--:|--:|--:|
| Before | 24 | 98.4% | 12,750 |
| **Unlisted peers of the own zone stand in** | 24 | 99.4% | 2,137 |
| Also, few pulls go to a known live peer outside the zone. Dropped | 24 | 99.1% | 2,137 |
| Also, the copies of a second verdict stay in the zone. Dropped: the mismatch rose from 11 to 36 | 30 | 99.2% | 2,137 |

## Limits

| Scenario | What bounds it |
|---|---|
| 500 kbit/s for 50 sites | 67 acceptors exchange about 270 proposals and reports per slot, most across two trunks. With those queues the schedule's action time is 425, so 150 cannot be met in every slot |
| `bad-day` | An LTE site is 30 to 45 from any other. Its offer, the decision, its acknowledgement and the certificate take four such hops, beside the wired rounds. The action time is 408, plus up to 125 of spare time for the bursts of loss |
| `bad-day-wired` | A site behind an outage of 900 misses four slots by itself. Each of the three waves takes heads and relays, whose subtrees need a repair |
| `quarter-loss` | See [outages around an action](outages-and-the-action.md) |

## What remains

- A decision enters a zone four or five times, by choice. Clusters with cells keep the tree of those.
- At 500 kbit/s for 50 sites, about half of the starts take a stride, and its action delay for up to 256 s (G8).
- A zone that returns during other faults can still overload its trunk for some seconds, with polls, bypasses and second verdicts (G8).
- The copies of a second verdict cross the trunks: up to 2,900 in a slot of `bad-day-wired`, or 22% of a trunk.
- A queue that lasts for over 2 s is still recorded as a delay. A trunk that the cluster file does not declare gets none of these rules.
- The expected failure of N996 runs with wide trunks, because none of 110 seeds showed it with narrow ones.
- Of these scenarios, only [`bad-day`](separate-machines.md#the-bad-day) has run on separate machines.

## A wrong stride where the links are the limit

With subtrees per zone, only the datagrams that cross a trunk counted toward the stride. But the few fit links of `long-values-under-a-stride` relay for all 296 sites, whatever the zones.
Its stride fell, and 18 to 39% of the outputs were valid instead of 100%. The stride now follows the larger of the two loads.
A first version counted only the links of the rotating roles. The bad day's budgets then seemed tight, and its wired sites were on time in 91 to 94% of the slots instead of 99.5 to 100. Relays with ample budgets now count too.
