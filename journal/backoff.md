# One backoff

All figures are simulated.

## The problem

At b1f4541, about 1% of the campaign's runs failed, most by never recovering. Any decision counted as progress, one acceptor's measurement set
the rounds of all, and lateness caused pulls, polls and further rounds. Once a slot on narrow links needed a gather, every later one did.

## The choice

A slot is on time if it is decided early enough for its certificate. Late slots raise a level that spaces pulls, polls, probes and fetches.
On slow links the level also stretches every timeout of the rounds, so that one gather is followed by a chain of prepared ballots, which catches up.
A drain interval, in which all controllers ran no rounds in the same 8 of 32 slots, was later [removed](round-bound-failures.md#rounds-that-count-attempts). A promise still carries the acceptor's measurement, but only as an
input to the roster that the coordinator proposes.

## What each step gained

The table gives the share of valid outputs from 10 s after a 1 s outage, for 40 controllers at 128 kbit/s and 12 at 64 kbit/s, and after nine
10 Mbit/s links fell to 64 kbit/s. Each has 6 to 12 seeds, and differences of 5 points are noise.

| Variant | 128 kbit/s | 64 kbit/s | Fall to 64 |
|---|--:|--:|--:|
| Pulls and polls only | 0 | 34 | 17 |
| Plus up to 2 slots more action delay, agreed in the roster | 35 | 0 | 17 |
| Rounds and promises stretched after a proposal came too late | 76 to 88 | 96 to 99 | 100 |
| The same, at most fourfold | 65 | 89 | 100 |
| The same, decaying without new evidence | 64 | 59 | 73 |
| Stretched by lateness alone, and also the waits for a match and before an endorsement (chosen) | 100 | 100 | 100 |

- **Stretching and skipping slots on all links** slowed the recovery of 1,000 controllers with 400 dead: a longer wait for a dead coordinator gains nothing.
  At 21% to 27% loss, 3 to 10 of 200 slots had a setpoint, against 155 to 186 without it. So only slow links stretch the rounds.
- **Local evidence of slow links**, such as one late report, left acceptors at levels 0 and 4 with no round in common. Now all presume
  slow links in the same half of each period.
- **Rounds in every fourth slot of a stall** gained nothing beside the drain interval, which also works while late decisions keep arriving. With 2 s queues at 64 kbit/s,
  validity was 78% without that interval, 95% with it or with abandoning slots older than a decided one, and 98% with both.
- **The queue factor** could not simply go. `late-slot-on-narrow-links` passed 11 of 16 seeds at b1f4541, 25 of 40 with longer windows,
  12 of 40 with a later deadline for offers, and 47 of 48 with four datagrams of queue in each hop of a cluster under 48 controllers (chosen).
  That costs such a cluster 2 slots of action delay at 64 kbit/s, and nothing at 512 kbit/s or more.

## Bugs on the way

| Symptom | Cause |
|---|---|
| At 50 ms, a gathered round 1 had no proposal | A coordinator that had proposed the prepared ballot never proposed the gathered one |
| At 100 ms and t = 30, outputs were valid 76% of the time; now 100% | A promise overtook the previous slot's proposal |
| No decision for good, on links that had recovered | The send limit followed an outdated roster, and left no room for a proposal |
| The roster's links were reset every 10 to 20 s | The median of one or two stray promises counted as the committee's |
| One slot missed an offer, or took round 3, after the schedule became faster | Timers for the cut-off and the draft came from the older roster |

## Capacity

`init` refuses links on which the time from one slot's votes to the next, plus 8 datagrams, exceeds 250 ms. Of 22 networks near that limit, it accepts 5,
which were valid 98% to 100% of the time. It refuses all 9 that were valid less than 90%, and 8 that reached 95% to 100%. No simple formula separated those.

## Size

The aim of less code was missed. Counted are named numeric constants, without enumerations, and lines without comments. The last column includes the timing
constants of the other packages, which moved to `schedule/timeconst`, and everything that epochs, final offers and tight budgets added.

| | b1f4541 | One backoff | Now |
|---|--:|--:|--:|
| Constants: schedule, backoff, health and roster | 33 | 40 | 67 |
| Their lines | 875 | 1,189 | 1,481 |
| Constants, with overlay, rounds, collection, broadcast, certification, clocksync, catchup, recovery and membership | 109 | 126 | 134 |
| Modes | 9 | 6 | 6 |

The count had reached 146. Twelve constants stated a quantity twice, and were merged. Of the rest, 43 are the timing constants in `schedule/timeconst`; most others
are sizes and limits. Writing constants inline would have lowered the count and simplified nothing.

The modes were: behind, stated slowdown, refutation, stall, attempt period, long stall, least budget, urgent link test, and always gathering.
They are: stall, backoff, backoff on slow links, presumed slow links, always gathering, and one gather at a time under tight budgets, which replaced the drain interval.

## What still fails

Of 1,500 new campaign seeds with up to 32 controllers, 4 failed at 6cf7491: two controllers were briefly disarmed, one slot shed too little, and one run broke
the round bound. Larger campaigns shortly before showed these classes:

- Links within a few percent of the capacity limit, mostly an undeclared 64 kbit/s. If over half of the acceptors are that slow, the fast links count as slow too.
- Loss bursts of 50 to 100 ms, and budgets of 32 on long links.
- [The round bound](round-bound-failures.md), in the seconds after a disturbance.

## The resulting rules

Rounds follow the configuration, the roster and the **backoff**, never a measurement. The backoff keeps lateness from adding load. Its level, 0 to 4, rises with
every fourth late slot, or with each one on links too slow for the rounds, and halves with a slot on time. Each level doubles the interval of pulls, polls and probes,
up to 2 s, and halves the pulls and polls sent at once. On slow links it also doubles the rounds' timeouts, by at most 500 ms.

| Condition | Behavior |
|---|---|
| No decision for 4+L slots: a **stall** | Roles and timeouts follow the initial roster, because controllers can hold different ones. Only the newest slots run rounds |
| A stall and 16 late slots | Links can be slow unknown to some controllers, so all presume that in the second half of every 8 s, [except directly after a repair](bugs/n280-acceptors-share-no-round.md) |
| Slots wait for each other | Each starts within three slots. On slow links, every fourth slot skips the backlog instead |
| Four late slots in a row on slow links | A slot that a later one has overtaken is left to recovery |
| A slot stays open for 13 slots, or too many later ones are open | It is left to recovery |
