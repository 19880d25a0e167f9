# From the decision to the mark

All figures are simulated, with 1,000 controllers on 1 Mbit/s unless stated.

## Problem

One of 1,000 acknowledgements is lost in about 60% of the slots. The schedule put its repairs in sequence: a parent's
poll (2 hops), two polls by the certifiers (4 hops), and a pull of the verdict (2.25 hops). The path itself has only 6
hops. So the action time was 232, 325 and 547 ms on links of 5, 10 and 20 ms.

**Roofline.** In slots without any loss, the last mark came at 136 ms on 5 ms links, and at 306 ms on 20 ms links. The
verdict's repair must precede the action, or outputs differ. It adds 21 and 55 ms, which gives 157 and 361 ms.

## Options

| Option | Gain | Cost | Kept |
|---|---|---|---|
| Every leaf acknowledges twice | Up to 2 hops (derived) | 900 datagrams; the storm had room for about 170 | No |
| Copies of the verdict | About 1 hop (derived) | 1,000 to 2,000 datagrams; a crashed parent still needs the pull | No |
| Heads certify among themselves | 1 hop (derived) | A loss among them still needs the certifiers' hop, so the schedule gains nothing | No |
| **A polled child answers the certifiers, and its parent reports at once** | 2 hops for a leaf below a relay, 1 for a child of a head. Lost acknowledgements of relays no longer need the certifiers' 4 hops | 60 datagrams in the storm | Yes |
| Relays acknowledge twice | 1 hop in 9% of the slots (derived) | 91 datagrams | Where a hop exceeds 10 ms |

| Action time, ms | 5 ms | 10 ms | 16 ms | 20 ms | `national` | 10,000 sites |
|---|--:|--:|--:|--:|--:|--:|
| Before | 232 | 325 | 448 | 547 | 500 | 172 |
| After | 198 | 270 | 357 | 422 | 431 | 163 |

The price is slack. A slot in which every site offers now misses the action time, and acts at the boundary:
`emergency/step` takes 250 ms instead of 232. On 20 ms links, `emergency/rise` takes 500 instead of 547. After a crash
the output is invalid from the earlier time on: 120 slots of `storm-16ms` were valid for 77.8% instead of 80.9%.

## What failed

- **Polls stayed postponed.** A parent with three overdue children waited a whole `AckTime`, although two were only a
  millisecond late. 2% of the changes missed 198 ms. Resuming once loss explains the rest gave 0 misses in 376 changes.
  With the later polls for jitter, described below, another run had 2 in 110.
- **The bound of two direct answers per parent was not enough.** When a fifth of the links fell back to LTE, a certifier
  got up to 273 datagrams in a slot. An answer is now omitted if it would arrive after the certifiers' polls start.
- **260 ms on 10 ms links** was missed by 2 of 30 changes, which then took 500. The margin doubles where a miss costs so much.
- **The shorter schedule on long links.** With 100 controllers 50 ms apart and a crash in every slot, the slowest action
  rose from 1,250 to 1,750 ms. Such links keep the certifiers' polls.
- **Giving the saved time to spare repairs of the verdict** lowered the storm's validity from 70% to 65%, probably
  because timeout certificates missed the earlier deadline.
- **Presuming that a head reports a missing leaf at `AckTime`** delayed the timeouts after a report at its deadline.

## Real hosts

Direct answers broke the storm on 1,000 real processes on one host. Acknowledgements there are late and not lost, about
100 children per slot were asked, and their answers used up the certifiers' budgets. The simulator's CPU model did not
show it. An undeclared jitter of 6 ms did: 35% valid instead of 74%.

| Real storm, 48 slots, one run each | Valid | Slowest action, ms | Slots over budget | Datagrams |
|---|--:|--:|--:|--:|
| Direct answers and copies of the decision | 19% | 2,271 | 34 | 7,160 |
| No copies | 73% | 750 | 3 | 4,436 |
| No direct answers | 79% | 500 | 0 | 6,233 |
| Neither on a host that wakes over 1 ms late | 80% | 500 | 0 | 4,124 |

A busy host now asks for no direct answer. A parent also polls later by twice the lateness that it has measured, which
restores the 74% under jitter. The copies stay, because they decide 5 ms sooner. In three alternating runs of 100 slots,
1fb2fd03 was valid for 75.1% and this version for 74.0 to 74.2%. Both acted within 500 ms, with equal outputs and no
slot over budget. So the earlier action time gains nothing in the storm on a shared host.

## Crashes

- One polled orphan that had not yet bypassed its dead relay made the certifier presume lost acknowledgements, and count
  the timeouts of its siblings from their polls. With 10,000 sites, a dead zone then acted at 750 ms. An answer now
  states that its sender has bypassed, and one bypass overrides that presumption. The same slot acts at 500 ms.
- A controller cannot notice a lost second verdict, and its one copy could be due from a dead site. With 250 of 10,000
  dead, outputs differed for 141 ms; that this was the cause is inferred from the counts. The sender before a counted-out
  controller now sends its copy too.
- Withholding the polls of reported leaves, to keep the budget for orphans, polled all orphans by 160 ms instead of 420.
  The certificate still missed its verdict, so that is not kept.

**`emergency/hurricane`** kills 40% of the sites. Its slowest rise was 1,750 ms, against 1,267 at 1fb2fd03. In that seed
round 2 did not decide the slot of the crashes, and round 3's coordinators were all dead. The first decision came at
898 ms instead of 138, so the first timeouts started a slot later. The cause varies with the roles: six seeds gave 1,267
to 1,500 ms at 1fb2fd03, eight gave 1,500 to 1,807 before this change, and 1,253 to 2,500 after it. In the slowest, three
slots stayed undecided. Why the whole range is later than at 1fb2fd03 is not known.

## Next steps

- When a head and a relay below it die in one slot, the orphans' timeouts start with their polls, and miss the next
  verdict by 10 to 40 ms. So does a head that dies after it has forwarded the decision. Both cost a slot. Orphans could
  bypass to the certifiers when their verdict does not come from their parent either.
- A certifier keeps counting unanswered polls against its budget in later slots. After a mass failure it then polls too
  slowly.
- Bypasses after a mass failure exceed the budgets of heads and certifiers, with up to 190 datagrams.
- The deadline of a second verdict ignores its size.

## Deferred bypasses under jitter (N561)

A leaf whose copy of the decision is overdue presumes a mass failure, and defers its bypass to the next slot. Undeclared jitter triggers that too.
These simulations vary how overdue the copy must be. The first is the storm with 4 ms more jitter, in which 1fb2fd03 takes 750 ms on 4 of 6 seeds.

| Overdue by | Seeds on which the slot of 27 crashes takes over 505 ms | Busiest link of `blackout`, on a budget of 128 |
|---|---|---|
| Any time, as built | 4 of 6 | 128 |
| One hop | 2 of 4 | 128 |
| Two hops | 0 of 4 | 129 |
| Five hops | 0 of 4 | 139 |

No threshold meets both, because nothing bounds the bypasses that a certifier is sent. [Aggregators](aggregators.md) now do.
