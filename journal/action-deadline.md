# Acting at a deadline

All figures are simulated, in milliseconds from the slot's start. A is the action time.

## The problem

A change was applied on the certificate that names the missing controllers. That waits for the timeout of each silent one, which includes the
300 ms pause allowance. In the storm, 28% of the time was invalid and the slowest action took 500. On [ten real machines](separate-machines.md), where some host
is always stalled, 27% was valid and actions took up to 6.7 s. The controllers mostly waited for the slowest one.

## The decision

A lease ends before the next slot's action time. So at that time every live controller holds the decision, whether or not it has acknowledged.
An action certificate states only that few are missing. [The reference](../docs/protocol/action-delay.md) has the rules.

With D for the decision, B for one broadcast, S for a repair and U for the clock uncertainty, A is at least max(D + 2B, D + S + 2U).
That is 131 to 143 on the reference link, and 304 on links of 20 ms (derived).

A model checker refuted four simpler rules, which are now broken variants in `spec/leases.pml`: acting at the due time after a fall of A, awaiting only
the previous slot's lease, not waiting after a complete round, and a holder with the earlier lease rule. The last is why the schedule's version has risen.

## Results

Each row is one run of 1,000 sites unless the scenario has another size, at f25f110d and with this mechanism. Actions are the median and the slowest.

| Scenario | Action before | Action after | Valid, % | Outputs differ, in all | Datagrams per slot |
|---|---|---|---|---|---|
| `shed-5ms` | 198, 250 | 174, 174 | 100 → 100 | 3 → 3 | 2,149 → 2,197 |
| `shed-10ms` | 270, 500 | 245, 245 | 100 → 100 | | |
| `shed-20ms` | 422, 422 | 382, 382 | 100 → 100 | | |
| `storm-5ms` | 250, 500 | 174, 234 | 72 → 99.7 | | 5,753 → about 6,950 |
| `storm-emergency` | 250, 500 | 174, 234 | 93 → 99.86 | 14 → 100 | |
| `national` | 442, 1,000 | 406, 406 | 97.2 → 99.99 | | |
| `noisy` | 1,000, 1,063 | 531, 740 | 99.7 → 99.99 | 197 → 585 | 5,353 → 5,496 |
| `pauses` | 250, 750 | 174, 234 | 74.8 → 99.8 | 18 → 24 | 6,124 → 7,121 |
| `quarter-loss` | 198, 750 | 174, 554 | 98.4 → 98.6 | 1 → 1 | 2,466 → 2,609 |
| `metro-core` | 876, 1,000 | 814, 943 | 99.97 → 99.96 | 42 → 244 | 6,160 → 6,432 |
| `narrow` | 573, 1,500 | 557, 703 | 99.9 → 100 | 42 → 231 | 3,993 → 4,044 |
| `tiered` | 250, 750 | 219, 336 | 71 → 100 | 273 → 395 | 3,742 → 4,688 |
| `cellular` | 1,000, 1,056 | 437, 512 | 96.1 → 100 | 350 → 429 | 4,457 → 5,296 |
| `trunks` | 250, 1,000 | 185, 776 | 70 → 99.9 | 179 → 320 | 3,878 → 5,147 |
| `tunnels` | 750, 1,000 | 262, 505 | 89.5 → 99.7 | 421 → 2,545 | 6,806 → 7,258 |
| `zone` | 250, 500 | 194, 234 | 97.5 → 99.1 | 1 → 43 | 2,477 → 2,707 |
| `zone-lte` | 500, 750 | 427, 429 | 95.9 → 99.6 | 1 → 39 | 2,752 → 2,849 |
| `hurricane` | 500, 814 | 194, 614 | 95.7 → 97.0 | 90 → 8 | 2,322 → 2,558 |
| `combined` | 1,000, 1,753 | 607, 940 | 92.5 → 94.2 | 3 → 417 | 4,029 → 4,450 |
| `outage` | 198, 500 | 174, 254 | 99.2 → 99.6 | 6 → 26 | 3,329 → 3,937 |
| `restore` | 198, 500 | 174, 254 | 99.3 → 99.7 | 16 → 36 | 4,363 → 5,974 |
| `rise` | 250, 250 | 194, 199 | 100 → 99.3 | 1 → 26 | 2,424 → 2,737 |
| `reroute` | 251, 251 | 214, 214 | 100 → 99.8 | 1 → 0 | 2,563 → 2,589 |

With seed 77, the three `shed` scenarios and `national` act at the same times; `national` is then 99.8% valid.
So changes come sooner everywhere, but under faults the outputs differ for longer, and a change costs more datagrams.
Some link is over its budget in 7 slots of `tunnels`, 3 of `metro-core` and 2 of `tiered`, against none before.

**`trunk-collapse-1000` is worse:** 54 violations in seeds 1 to 8, against 25, and 66% valid against 75%. Nearly all are sheds that take over 10 s. [Narrow trunks](trunks.md) traces and ends that collapse.

## What each change gains

A prototype measured the changes one at a time, with A at 198 on the reference link.

| Change | Slowest action |
|---|---|
| Only a pause allowance of 1 ms, without a deadline | `storm-emergency` 250, but `zone` 500, `national` 750 and `noisy` 1,000 |
| Shorter leases and the action certificate | `storm-emergency`: the median falls from 250 to 198, and the slowest stays 500 |
| Reports in time for the deadline | `storm-emergency` 198, `zone` 255 |
| Heads certify | With all certifiers paused, 447 becomes 199 |
| A polled relay reports again | With a head that dies within the slot, 448 becomes 220 |
| The small limit of missing controllers lapses | After a scattered mass loss, 1,267 becomes 676 |

| Step towards the limit | A at 5 ms | A at 20 ms |
|---|--:|--:|
| No time for a lost acknowledgement | 184 | 407 |
| Heads certify first, which saves a hop | 188 | 397 |
| A copy of the certificate replaces its repair | 186 | 374 |
| All three | 174 | 374 |
| Also less slack in the lease | 160 | 310 |

The first two are built. Copies are sent only when many controllers are missing, because they cost a datagram per site and change.
The lease keeps its slack, because a shorter one fenced sites without any fault.

**A late certificate names its instant.** Acting on arrival left 96 sites per change over 5 ms late in `zone`, and a named instant left 5. Unless the earliest
instant wins, the issuers disagree, and 283 are late.

## What failed

- A grid of 50 ms for late instants put the storm's slowest action just past 250. It is 20 ms.
- Heads that issued before the deadline kept the action certificate from sharing datagrams with the named one.
- Repairing both certificates as eagerly cost about 550 datagrams per slot in the storm. The named one is now pulled later in the slot of a change.
- Shifting the instant and the pulls by the length of the value made `shed-5ms` act at 181, with outputs that differed for 480 ms in all.
- Shifting the pulls after a late decision made outputs differ by 68 ms on narrow links.
- A lease margin of 4 ms made controllers with wide clock frames mark late.
- Sending the certificate to everyone who had pulled the decision exceeded the datagram limit of a slot.
- A derived from the links alone is shorter in small clusters, and one repaired decision then fenced a site. So A is at least 174, which is up to 40 ms slower there than before.
- With action certificates under congestion, `trunk-collapse` had 21 violations of promise 2 in 12 seeds, against 13 at f25f110d. Without them it has 11 in 16 seeds, against 17.
  Restoring the deleted rules that raise L on late marks gave 27 in 16 instead. These counts vary widely between seeds.

## What it costs

A site whose host is stalled no longer holds the others back, so it acts after them. In the prototype's replay of the ten machines that happened in 96% of the changes,
against 16% before. `action_wait_ms: 300` restores the wait.

A shorter lease leaves less time for a late decision, which [AV10](bugs/av10-expiry-fences-sites.md) shows without any fault.
