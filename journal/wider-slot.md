# A slot for narrower links and slower hosts

All figures are simulated storms with 1,000 controllers, unless a line says otherwise.

## The problem

At b1f4541 the storm met 99.9% down to 576 kbit/s and up to 10 ms. A trace of 100 slots (seed 1) showed three causes.

| Link | Late | Median: last head's offer, third proposal, first decision, 95% decided (ms) | The late slots |
|---|---|---|---|
| Reference | 0 | 22, 31, 61, 83 | The costliest took 10,185 datagrams, after ten acceptors died |
| 448 kbit/s | 11 | 36, 48, 98, 129 | Any slot with a new roster or a repair |
| 12 ms | 2 | 36, 52, 96, 132 | Both after ten acceptors died |

1. Five spare acceptors do not cover a mass failure. The heads then endorse, which takes 25 to 40 ms, and meanwhile all 1,000 controllers pull.
   The pulls, not the endorsement, were the costliest slot.
2. A head's ingress needs 32 ms for 34 votes at 448 kbit/s.
3. The tree was the fastest for the broadcast alone. On narrow links that has a third level, which costs the collection a hop too.

## What each change gains

Each was switched off alone by a temporary patch: 160 slots, seed 71001, one run each, before the new request mechanism. The slowest and the costliest slot are single samples.

| Link | Variant | Late | p50 | Slowest | Datagrams, mean and costliest |
|---|---|--:|--:|--:|---|
| Reference | All changes | 0 | 96.0 | 121.5 | 3,762 and 5,276 |
| | Single votes | 0 | 96.2 | 121.5 | 3,941 and 5,439 |
| | 5 spare reports instead of 13 | 0 | 97.6 | 121.5 | 3,695 and 7,793 |
| | Copies for relays | 0 | 96.6 | 105.9 | 3,849 and 5,117 |
| 384 kbit/s | All changes | 4 | 126.3 | 161.7 | 5,661 and 9,052 |
| | Single votes | 69 | 139.5 | 259.2 | 5,914 and 10,787 |
| | 5 spare reports | 10 | 126.5 | 191.8 | 5,611 and 10,872 |
| | The tree of the fastest broadcast | 7 | 133.2 | 167.1 | 5,512 and 9,807 |
| | Only relays send copies | 3 | 131.6 | 160.7 | 5,650 and 11,297 |
| 13 ms | All changes | 1 | 140.0 | 159.9 | 5,804 and 9,004 |
| | 5 spare reports | 2 | 140.0 | 194.2 | 5,732 and 9,987 |
| | Only relays send copies | 2 | 140.9 | 162.3 | 5,803 and 9,015 |

- **Pairs** were meant for narrow links. On the reference link their hop costs as much as they save, but they pay for the 13 spares: 30 pairs take 450 datagrams,
  and 39 single votes took 507. So they are used wherever they cost at most 3 ms. Partners share a zone, so that a zone's failure breaks half as many pairs.
- **The flatter tree** gains 7 ms in the storm and 2 ms when all propose (calm at 384 kbit/s: 127.1 against 129.1). Its slowest calm slot was 5 ms slower,
  because a head then receives 25 offers.
- **Copies for relays** cost 87 datagrams. Without them one slot in that run needed 121 ms. They stay on lossy links, and where a second repair would miss the deadline.
- **Slow disks.** With syncs of 30 ms the schedule was 40 ms too tight, so every slot ended in pulls and some in a second round. The roster already names slow disks.
  If a quorum needs them, the schedule now allows 35 ms, and the coordinators address 64 acceptors, who vote alone: the slower of two syncs would cost 9 ms more, by calculation.
  In `emergency/slow-hosts` (seed 1) the median first decision went from 112 to 101 ms, and the median slot from 154 to 136.

## What went wrong

- Without copies for relays, all leaves below a dead head pulled, took their parents for dead, and sent their acknowledgements to that head: 133 datagrams against
  a budget of 64. A leaf now gives its parent one hop to forward a decision that it had to pull too. The busiest link had 54 afterwards.
- Where leaves get copies, a slot that was 10 ms late made up to 1,400 pulls, which delayed the tail of its own broadcast beyond 150 ms. No repair can be on time there, so those leaves now ask at the deadline.
- With 25 children and an action delay of 2, a relay's offer queued behind the previous slot's verdict, and missed its head. At 448 kbit/s the highest proposal won in 95.2% of 1,600 slots.
  A relay now forwards such a verdict after its offer: 99.6% on other seeds. At 128 kbit/s this gains nothing, and only about 40% of the slots get the highest one-slot proposal.
- One more hop of waiting for any silent head let the highest proposal win in all of 7,200 slots at 12 ms, but made 90 of them late. Where the links can meet the deadline,
  that head now gets 8 ms after the last other one: 98.4%, and 28 late. Most silent heads were late, not dead: their offers queued behind their own verdicts.
  With those deferred too, 100% and 5 late.
- Neighbors in the ring had the ids k, k+50, k+100. The loss of every fifth id took all coordinators, heads and certifiers of 40% of the slots together. The order within a zone is now hashed.
- The relays rotated by 131 places, so with 131, 262 or 917 controllers outside the committee some never relayed and others too often. On mixed links the rotation was
  not uniform within a class either. `plan` reports a class's mean as each member's monthly traffic, which is true only now.

## The last three targets

| Target | Attempt | Result | Kept |
|---|---|---|---|
| `slow-hosts`, 1% late | Each coordinator defers a different fifth of its addressees | Slowest of 52 slots, seeds 52001 and 52005: 152 and 153 ms to 146 and 148 | With slow disks |
| | It defers two fifths, so that each addressee first gets exactly three proposals | 146 and 147. In `narrow` the slowest slot went from 295 to 650 ms | No |
| | [Final offers](final-offers.md) then cost 6 ms. So a leaf now copies a decision that is too late for a repair | 15 late slots to 1 in the first 54 of four runs; slowest 157 to 151 ms. Up to 1,000 datagrams more | Only while the output changes; slow disks would otherwise pay in every slot |
| `narrow`, 280 ms | The first of these | 295.4 to 295.3 ms (seed 52003, 120 slots). There the heads' ingress is the limit, not the coordinators' egress | No |
| | Half the allowance for a long value before a pull | 297.8 ms | No |
| | A copy for every leaf | 256 ms, but 5,014 datagrams and 321 kB instead of 4,089 and 258 | No |
| 12 controllers, 66 datagrams | No spare vote in a steady slot | 74 to 69. Each lost vote then costs a reproposal | No |

`narrow` ends at up to 252 ms without any loss, and a repair takes 28 ms more. Only copies meet 280 ms. They would raise the bill of the narrowest links by a quarter in every slot,
for a decision that is late either way. At 12 controllers, the rest of the way to 66 needs a single certifier or no spare vote, so that any one failure delays a slot.

## Not built

- Groups of three or more votes need a second extra hop. At 448 kbit/s they would take 27 ms against 24 for pairs and 32 for single votes, by calculation.
- One message per pair, sent after the addressee's sync, would save 30 datagrams and put two syncs in series.
- A standby for each relay, which forwards to its leaves if the relay is silent, would make pulls rare. It costs the 92 datagrams that the copies did, and the spares removed the need.

## The resulting rules

The tree is the forest with the fastest collection and broadcast for the links in the postal model, with a fan-out of at most a fifth of the sender's budget.
Slow links become leaves and are served first. Among equal links, a leaf goes to a relay of its own zone.

- A leaf gets one or two **copies** of the decision from other subtrees where a repair would miss the 150 ms. A relay gets one on lossy links,
  and where a second repair would. Whoever has the decision first sends them, leaves too.
  If a slot that changes the output runs too late for a repair, each other leaf sends one copy.
- A leaf on a long link has its cut-off before the slot's start, instead of delaying the collection.
- An offer also takes a second path that shares no relay with the first, unless its controller proposed in the last slot too, and it
  ties with the last winner, has changed to less, or is a [spare](../docs/protocol/requests.md).

Round 1 needs no gather, because the previous decision fixes its coordinators. Acceptors that lack that decision wait until its round 2 has failed, and then gather.
Its coordinators ask for 13 reports more than a quorum needs, and for 5 more in a [steady slot](../docs/protocol/steady-slots.md). Acceptors vote in pairs where the extra hop costs at most 3 ms more than
the shorter bursts save. If a quorum needs slow disks, all vote alone, and the schedule allows 35 ms for the sync.
If the votes stop short of a quorum, round 2's coordinators pass the value to the acceptors that have not voted. If a proposal
stays unmatched, the acceptors open round 2 at once.

Round numbers count attempts: the timeouts of a slot that starts late count from its actual start. Nobody coordinates a later round
twice before every candidate has had a turn. Only round 1 decides a new roster, unless it has failed in two slots in a row.

The highest proposal wins, because shedding too little is the dangerous error. A slot without proposals is `refused`, which is a
decision like any other and is not 0 kW.
