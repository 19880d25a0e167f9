# One cost model for the layout and the copies

All figures are simulated, in ms from the cut-off until the last healthy controller has the decision. Unless stated
otherwise they are of `scenarios/growth`, with one seed.

## Problem

A decision took seven hops and a repair on every network: site, relay, head, coordinator, acceptor, head, relay, site.
The schedule also had cliffs. Copies ended where 150 ms was out of reach, so 16 ms links took 192 ms. Steady slots ended
above 6 ms, so a quiet slot took 4,255 datagrams or more at 10 ms, and about 2,000 at 5 ms. Links within a quarter of
the best one's cost shared the roles, so at 20 ms, 1 Mbit/s counted as equal to fibre.

## Roofline

A hop takes the delay and about 2 ms. A datagram takes g = 0.43 ms at 1 Mbit/s, and a tenth of that on fibre.

| Hop removed | Its price at 1 Mbit/s and 1,000 sites | Pays from |
|---|---|---|
| Relay, on the way up | A budget of 128 holds both offers of 50 sites, so there are 20 collectors. Their offers take 20g at a coordinator, and those of all sites 100g at a collector | 9 ms, if the slot in which all sites offer counts as much as a typical one |
| Relay, on the way down | Three sends per site from 32 heads take about 110g, against 27g and a hop | About 30 ms, but the heads' budgets forbid it. On fibre, at any delay |

So 1 Mbit/s takes six hops and 20g + 34g + 27g, which is 143 ms at 16 ms. Fibre takes five hops and about 12 ms.

## The model

`overlay/cost_model.go` states the objective. Candidates differ in the core (with or without slightly worse links), the
number of heads, the depth, and the offers' route. A layout that reaches 85 ms is not improved, so small and fast
clusters keep theirs. It runs when the core's links change or the relays rotate, and not for other changes of the roster.

| 1,000 sites | Heads | Collectors | Hops | Copies in a steady slot |
|---|--:|--:|--:|---|
| 1 to 4 ms | 8 | The heads | 7, and the partner | No |
| 5 to 8 ms | 10 to 13 | The heads | 7, and up to 7 ms the partner | No |
| 9 to 11 ms | 13 | 20 | 6 | No |
| 12 to 17 ms | 10 to 13 | 20 | 6 | Yes: a repair would miss 150 ms |
| 18 to 40 ms | 13 | 20 | 6 | No: a copy would miss it too |
| 20 ms, a tenth on fibre | 17 | The heads | 5 | Yes |

Pair votes, the five coordinators and the number of copies are not terms of that objective. Pairs keep their own rule
(3 ms for half of the reports), and `planCopies` compares a copy with a repair for each position.

## What each change gained

| Change, by itself | Scenario | Before | After |
|---|---|--:|--:|
| Two copies in slots that change the output | storm-5ms, p50 and slowest of 60 | 98, 106 | 84, 88 |
| Copies, 20 collectors and 13 heads | storm-16ms, p50 | 192 | 142 |
| The same | storm-20ms-fibre, p50 | 227 | 160 |
| Only fibre in the core, and no relays | storm-20ms-fibre, p50 | 160 | 116 |
| Copysets of three heads, then acceptors scattered over the ring | storm-20ms-fibre, late slots of the mass failure | 2 | 1, then 0 or 1 |
| A shorter timeout for one silent collector in eight | storm-5ms, first decision after a head's crash | 67.5 | Under 64.5 |
| Heads wait 1.3 ms less for clock offsets | storm-5ms, p99.9 of 1,000 | 90.1 | 88.0 |
| Different send orders of the coordinators, and early copies for the heads' children | storm-16ms, slowest slot of the mass failure | 152.7 | 147.9 |
| No early cut-off on LTE | national, slowest wired and slowest LTE site | 129, 143 | 151, 176 |
| Wired sites and their copies before LTE sites | national, the same | 151, 177 | 148, 178 |
| Direct offers leave time for a repair | quiet-10ms, datagrams | 4,255 | 2,489 |
| Few unmetered links form the core | quiet-cellular with 80 sites, p50 and LTE bytes | 342, 233 | 66, 78 |

A slot that changes the output costs 5,700 datagrams instead of 3,700. On lossy links its calls therefore exceed
(d+1)(n-2). Without loss there are no such copies, and the calls stay below that.

## Results

| Scenario, in full | p50 | p99.9 | Late slots | Datagrams |
|---|--:|--:|--:|--:|
| storm-5ms | 83 | 88.3 | 0 of 1,000 | 5,717 |
| storm-16ms | 142 | 148.5 | 1 of 1,000 | 6,265 |
| storm-20ms-fibre | 117 | 128.6 | 0 of 1,000 | 6,612 |
| ten-thousand-hurricane | 71 | 88.0 | 0 of 100 | 31,949 |

`scripts/sweep-links.sh scenarios/storm.yaml DIR --slots 48` gave these medians. At 30 ms the cluster takes a stride of
2, as it did before, and at 40 ms it does not; the late slots of the start cause it, and it ends after 48 slots.
At 33 ms it does too, and at 28 ms it does not. Doubling the stride only while the newest instance overruns is untried.

| Delay, ms | 1 | 3 | 5 | 7 | 10 | 13 | 16 | 20 | 25 | 40 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p50 | 61 | 68 | 83 | 100 | 106 | 124 | 142 | 166 | 196 | 286 |
| Roofline if every site offers | 44 | 64 | 79 | 94 | 116 | 137 | 156 | 180 | 209 | 298 |

| Rate, kbit/s | 128 | 256 | 512 | 1,000 | 2,000 | 4,000 | 10,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| p50 | 334 | 181 | 123 | 83 | 68 | 74 | 70 |
| Roofline if every site offers | 241 | 153 | 109 | 79 | 61 | 49 | 41 |

`plan` simulates the same engine. At 16 ms and at 256 kbit/s, its median and traffic were within 3% of the sweep's, and
its slowest slot within 10%. A later comparison gave 4% for median and traffic, but slowest slots of 196 against 146 ms, and 268 against 360.

With 100 real processes at 18 ms on a loaded host, the median fell from 157 to 122 ms, in one run each. The highest
proposal won in 97 of 100 slots instead of all, with host delays of up to 38 ms instead of 14.

## Failures and wrong guesses

- **Direct offers at 5 ms** gave the storm 76 ms. But the first decision of `emergency/step` came at 100 ms instead of 85,
  `rise` took 500 ms to shed instead of 250, and `slow-hosts` missed 5 slots instead of 2. So the objective includes that slot.
  [Later backup offers](#the-tail-and-the-emergencies) remove half of the queue.
- **Copies hid dead relays.** A leaf bypassed its parent only after a pull. With ten relays killed at once, the certifiers
  could not poll all orphans, and counted out 13 healthy sites. Now a copy starts the bypass too.
- **Those bypasses then exceeded budgets**, with 300 or 450 sites down. Deferring them all to the next slot lowered the
  validity of `busiest-moment` from 72% to 66%. So they are deferred only after a late decision or without recent marks,
  and a certifier reserves budget for the relays of silent heads. Leaves beside relays do not bypass their head; the gain of that alone is unmeasured.
- **Copies overloaded 2 Mbit/s trunks**, and 8 of 120 slots were late. They also gained only 8 ms for 2,200
  datagrams in `cellular`, where LTE leaves are last anyway. Both cases now get none.
- **Copies confused link discovery.** Their random gaps lowered a recovered link's slowdown in steps, and the last step
  never came. The rate estimator now skips them. With 100 sites that all fall to 256 kbit/s, it still takes about 22 slots
  instead of 16 to record the rate, and 28 slots instead of 23 are late (means of 8 seeds).
- **Random triples of heads** made the loss of any three heads a late slot. Sets of every twelfth head
  still had one late slot in `national`, and sets of adjacent heads, which are in different zones, none.
- **29 heads** won on 30 ms links by a small margin, and left the certifiers no budget for polls. Heads are limited to an eighth of the budget.
- **Steady slots under a budget of 32** took up to 681 ms instead of 389, because pulls are late there. They stay off
  unless those links are metered. They also stay off under a stride, at low rates, and where every slot gathers.

## The tail and the emergencies

| Change, by itself | Scenario | Before | After |
|---|---|--:|--:|
| Unlisted leaves that send copies are replaced. Dead relays had been moved to just those positions | storm-5ms, seed 5303, slowest changed slot | 131 | Under 90 |
| A slot is steady once the last change has depth 2 | shed-5ms, datagrams (with direct offers, which add 50) | 2,626 | 2,490 |
| Direct backup offers leave 2 ms later, and a busy collector ignores them | `rise` at 10 ms, slowest; slots over budget | 166; 10 | 153; 0 |
| The same | `rise` at 16 ms, slowest; storm-16ms, p50 | 204; 142 | 193; 143 |
| A head's wait for late hosts counts offers, not their bytes | `zone`, slowest shed in four seeds | 750, 750, 500, 750 | 500 in all |
| The same | `slow-hosts`, slowest decision | 152 | 151 |
| A site with a new proposal pulls later, and heads keep budget for a postponement | `step` with direct offers, costliest slot | 14,731 | 8,851 |
| Copies wherever 150 ms is within reach, with the other changes | Storm at 512 kbit/s, p50 | 123 | 110 |
| A late process sends no second copies | storm-5ms with 31 controllers per simulated core: datagrams; p99 | 6,332; 88 | 5,601; 93 |

**Direct offers at 5 ms, again.** With later backups the storm took 78 ms, and `rise` 114 ms as before. But in `combined`, a collector on a congested
link needs 170 ms for its 100 offers. Over four seeds, 46% of the slots were on time instead of 59%, and the slowest shed was 2,750 ms instead of 1,503.
So the cost model still charges a collector for both offers.

**Why three paths.** The reference storm's tree ends at 81 ms, and a repair takes two more hops, so any repair misses 90 ms.

| Paths per site | Slots that need a repair (derived) | Datagrams | p99.9 |
|--:|---|--:|--:|
| 1 | Most | 3,750 | 99 or more |
| 2 | 3 to 4 in 1,000: two losses, or a loss beside a dead sender | 4,750 | About 99 (derived) |
| 3 | Only in a mass failure | 5,750 | 88 |

Even with direct offers, a slot with one path took 90.3 ms. Without any copies from late processes, p99 was 132 ms, so those keep the first one.

**The limit of `national`.** An LTE offer takes up to 45 ms, and four wired hops and a sync follow, which is 131 ms. The clock allowance and the heads' bursts add 9.
With 78 controllers per simulated core, the wired sites' median is 151 ms instead of 140, because 7,500 decisions arrive within 10 ms. A margin needs one hop less.
LTE offers that go straight to the coordinators would exceed their budget of 512 when all sites offer. Offers that go from the collectors to the acceptors need a fast quorum. Neither is built.

## Next steps

1. storm-16ms has 2 ms of margin at p99.9, and national's wired sites have 2 ms in their slowest slot. Real hosts need more.
   Two heads that each count half of the votes would save about 3 ms at 1 Mbit/s.
2. Two dead heads of one copyset leave 180 sites with one path. A fourth path in the slots after a crash would cover that.
3. A slot that keeps the output but is not steady has no copies, and takes about 105 ms at 5 ms.
4. Leaves whose hop exceeds about twice the core's still have an earlier cut-off, as before.
5. Ten unmetered fibre sites among 80 form the core only if the others are declared `metered`.
6. A verdict of the previous slot can queue ahead of a decision at a relay, for up to 9 ms.

## The shorter timeout missed the offers of running collectors

With 144 sites behind trunks of 768 kbit/s, all of them writing, a lossless slot missed its highest proposal. Nine collectors had offered by 32.9 ms.
The coordinator took the tenth for crashed after `CrashTimeout`, 1.35 ms, and its offer arrived 0.1 ms later. The first guess, that only trunks cause this, was wrong.
The timeout now applies only without trunks, and while no collector has the offers of all its sites. All runs are simulated.

| Scenario | Shorter timeout always | Never | With both conditions |
|---|--:|--:|--:|
| Those 144 sites: runs that miss a highest proposal | 6 of 24 | 0 of 24 | As never |
| The same: mean of the decisions' p50, ms | 87.1 | 87.7 | As never |
| 300 sites on 512 kbit/s without trunks, all writing: runs with a miss | 6 of 14 | 0 of 14 | 0 of 14 |
| The same with 270 writers | 0 of 14 | 0 of 14 | 0 of 14 |
| storm-5ms, p99.9 in ms | 89.1 | 96.0 | 89.1 |
| storm-16ms, late slots of 1,000 | 1 | 26 | 1 |

So the storms need the timeout, and it cannot be deleted. It remains a timing assumption for slots in which only some sites offer.
