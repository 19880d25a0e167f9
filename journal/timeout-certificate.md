# Acting without waiting for the roster

All figures are simulated, with 1,000 controllers unless a scenario says otherwise. The intermediate ones are single seeds.

## Problem

A certificate could count out only controllers that a decided roster unlisted. On 50 ms links a roster takes four slots to learn of a crash, so one crash per
slot blocked every certificate: in `recovery/crash-every-slot` no output changed for 12 s. In `emergency/zone` the draft was postponed because more than t
were missing, and the load was shed after 0.75 to 1.5 s.

## The certificate

A lease needs an unbroken run of decisions. So between the end of the leases from before slot a and the expiry of a's certificate, every live controller holds a,
whether it acknowledged or not. A certificate may therefore count out anybody, if it states only that. Acknowledgements still decide *when* to act, and enforce `max_excluded`.

`leases.pml` holds with the new rule. It fails if the certificate states any other level, if it is used before the earlier leases end, or if a run may skip a
missing decision. The last variant passes with `TIMEOUTS=0`: nothing depended on that property before.

If the next roster has unlisted the missing controllers by then, the certificate still keeps all levels. Without that, one crash per slot would stop depth 2 on the
reference link too.

## Who has waited long enough

Each slot has other certifiers, so the 300 ms must be remembered somewhere.

| Option | Result |
|---|---|
| In the roster, as before: *unlisted* if the pause will have ended by the next verdict, else *suspect* | A prediction. It was wrong for a narrow link that drains its queue after the pause, and for every undeclared slow link |
| Timeouts passed to the next certifiers, and suspects kept to move roles away | Slow controllers changed the suspects in every slot. The large rosters delayed the acknowledgements, which made more suspects: the storm at 128 kbit/s was valid 2% of the time, against 43% |
| Timeouts passed on, and no suspects | **Chosen.** 40% at once. Up to t controllers that ignore their polls are still unlisted for the next slot; more keep their roles until they time out |

The timeout starts when a controller is first asked. Below a dead relay that used to be the certifier's poll, at 150 to 180 ms, and 300 ms later the next verdict has left.
So the children of a silent parent also acknowledge to the grandparent, and their timeout counts from their own pull. A relay that dies *after* sending the decision takes
acknowledgements with it. The certifier sees that when only a poll reaches one of its children, and then counts from the poll. If all of that relay's live children pause
within the same 50 ms, it does not see it.

## Soon against together

| Design | `zone-lte` with one-slot requests: action | Outputs differ, two seeds |
|---|---|---|
| A late certificate waits at the heads until their deadline, in case a newer one comes | 750 ms | 1,229 and 425 ms |
| If several acknowledgements were late, the heads send it at once (measured together with the removal of suspects) | 750 ms | 64 and 25 ms |

The certificates had been ready 150 ms before the deadline, and the slow sites needed exactly that time.
Sending *every* late certificate at once would add a second verdict, 2,000 datagrams, to each pause (reasoned, not measured).

| Design, storm at 128 kbit/s | Action delay | Valid | Outputs differ, three seeds |
|---|--:|--:|---|
| The verdict's time assumes idle links | 3 | 56% to 66% | 1.3% to 4.3% |
| It allows for half of another broadcast | 4 | 95% | 0.11% to 0.66% |

Together won both times. A later, faster tree brought the delay at 128 kbit/s back to 3, with outputs that differ 0.03% to 0.19% of the time.

## While the action delay rises

Once links were discovered within a slot or two, the delay rose in the middle of an emergency, and `zone-lte` got *worse*. Each row adds one change; four seeds each.

| Change | `zone-lte`: shed; outputs differ, ms | `combined` |
|---|---|---|
| None | 1,055 to 1,250; 361 to 558 | 1,551 to 2,500; 51 to 2,328 |
| A late certificate follows the deadline of the verdict that carries it, and timeouts wait for the roster that names their receivers | 1,000 to 1,250; 313 to 751 | 1,596 to 2,250; 95 to 1,276 |
| It expires a slot after that verdict is due, and a slow site's repair may overlap the broadcast | 796 to 1,000; 47 to 180 | 1,500 to 1,750; 61 to 189 |
| A site times the repair by its measured link | 750 to 1,000; 1 | 1,271 to 2,250; 0 to 1,029 |
| An overdue roster is pulled from idle peers, not from the congested sender (eight seeds) | | 1,250 to 2,500; 0 to 1,388 |
| The delay is one slot longer while a quarter of the acknowledgements is late (eight seeds) | | 1,250 to 1,750; 2 to 751 |

`combined` is chaotic: rosters of 300 to 600 bytes pass through relays that have just congested, and queue there for up to 500 ms.
A certificate for the verdict two slots later was rejected without a trial: it would expire just before its boundary, so a repaired verdict would be useless.

## What each change gained

| Change | Before | After |
|---|---|---|
| The timeout certificate: `crash-every-slot`, slowest action | 12,000 ms | 1,500 ms |
| The same: storm at 50 ms, valid; outputs differ | 53%; 8.4% | 98%; 1.9% |
| The same, with one answer to queued polls: `pause-on-narrow-link`, slots with a healthy controller counted out | 3 | 0 |
| A pulled item is no sample of lateness (with the removal of suspects): `crash-every-slot` and storm at 50 ms, outputs differ | 4.5% and 1.9% | 0.04% |
| A returning controller pulls the slots that are not due yet: `crash-every-slot`, outputs differ | 509 ms | 9 ms |
| Pulls allow for a queue where the deadline is missed anyway: storm at 128 and 256 kbit/s, datagrams per slot | 6,221 and 4,416 | 5,040 and 4,130 |
| No unlisting before the timeout unless it is for the next slot: storm at 256 kbit/s, slots with a healthy controller counted out | 66 | 0 |
| Timeouts expire in batches, and pulls go to a peer that has answered: 80 of 200 die, six seeds, slowest action; outputs differ | 1,250 to 2,750 ms; 252 to 965 ms | 750 to 2,250 ms; 1 to 70 ms |
| Verdicts are used when the first frame arrives: storm at 50 ms, outputs differ | 2.5% | 0.04% |
| Whoever pulled a verdict also gets the second one: `zone`, shed; outputs differ | 750 ms; 251 ms | 500 ms; 1 ms |

## What we got wrong

- **A paused certifier** found its timeouts expired while it read the first queued acknowledgement, and counted out five controllers whose answers were next in the queue.
  Only a timer expires timeouts now, and timers run after the queue.
- **One certifier's blind spot became everyone's.** With one-way loss to a single certifier, its timeout made the next round unlist a healthy controller.
  A certifier reports no timeout once the slot is marked.
- **The bypass overran the heads.** In a partition, 43 extra acknowledgements took a head to 147 datagrams of 128. When many controllers need a repair, the bypass now
  waits for the next slot, in which the head is idle.
- **A second verdict cannot be repaired**, because its receiver misses nothing. Three separate lags of a whole slot came from that: a relay that died between an urgent
  verdict and the next, a dead relay's leaves that had pulled the first, and a head that dropped a certificate as too late which the other heads had sent.
- **Three pauses looked like slow links.** Their certificate took the next verdict, and `pauses.yaml` applied 57% of its slots on time instead of 76%. A certificate is now
  urgent only if a link is reported slow or many acknowledgements were late: 72%.
- **Polls went to the late instead of the lost.** With 300 acknowledgements merely late, the first round of polls used up the budget. It now takes a quarter.

## The price

On long links, depth 2 waits for a round without a listed absentee. In the storm at 50 ms its p99 was 5.5 and 11.2 s on two seeds, against 4.8 and 6.0 s.

On seeds that no change was tried on, before the changes of the last section:

| Scenario | Shed, ms | Outputs differ, ms |
|---|---|---|
| `zone` | 500, 500, 500, 517, 750, 750 | 1 to 18 |
| `zone-lte` | 750, four times 1,000, 1,250 | 1 to 11 |
| `combined` | five from 1,250 to 1,500, and 2,000 | 0 to 319 |
| `hurricane` | 1,028, 1,250, 1,750, 2,000 | 1 to 1,023 |

`zone` takes a slot more when the timeouts end after 455 ms. `zone-lte` does when a certificate is late just as the action
delay rises to 3, or when a slot's setpoint lacks a slow site's offer.

Suspects, three grades of evidence, postponed drafts and three rules that limited polls and acknowledgements are gone. Inherited timeouts, the bypass, urgent verdicts and two
allowances in the schedule are new. The named constants went from 19 to 18, and the code is longer than before.

## Timeouts that ended after the next verdict

The first guess was that the slow seeds of `zone` start their timeouts with a poll. Traces showed four causes, three of them of that kind.

| Cause | Timeouts ended, ms | Change |
|---|--:|---|
| A bypass arrived just after its sender had been polled, and counted as the answer. The dead head then seemed to have lost acknowledgements | 471 | A bypass has a flag |
| A head is a leaf too, and never pulls the decision, so it never bypassed its dead parent | 495 to 510 | It bypasses when its siblings would |
| A certifier that had pulled the decision dated the announcement 20 ms too late | 460 | A head that reports a listed controller as missing has waited for its timeout, which bounds the date |
| A single request from another controller made a leaf presume a mass failure, and defer its bypass to the next slot | 478 to 495 | It takes two requests |

| `zone`: seeds that take 750 ms | Before | First three changes | All four |
|---|--:|--:|--:|
| 1 to 14 and 8400, which were traced for the first three | 4 of 15 | 0 | |
| 101 to 120 | 5 of 20 | 5 | 2 |
| 201 to 240, run once at the end | 11 of 40 | | 1 |

The other seeds take 500 to 521 ms. The first three changes seemed sufficient on the traced seeds, and gained nothing on the next twenty.
Among the seeds that still take 750 ms, a bypass was sent but not reported (103), or a relay answered its poll before it bypassed (114). On seed 17, with three changes, every action took at most 500 ms but the full amount 750.

The other emergencies did not change beyond their spread. Seeds 201 to 206, before and after:

| Scenario | Shed, ms | Outputs differ at most, ms | Slots with a healthy controller counted out, all seeds |
|---|---|---|---|
| `zone-lte` | 769 to 1,250; 750 to 1,250 | 20; 1 | 12; 11 |
| `combined` | 1,250 to 1,769; 1,250 to 2,000 | 251; 760 | 8; 13 |
| `hurricane` | 1,296 to 2,250; 1,295 to 2,002 | 1,000; 811 | 5; 7 |

On seeds 101 to 104, the first three changes moved `combined` the other way: from 500 to 312 ms, and from 32 slots to 16.
Two requests instead of one did not overrun more budgets in the partition of `blackout`: 7 slots before and 4 after, on 11 seeds.

A leaf's timeout counts from its pull, but its bypass leaves about 25 ms later. If its parent is dead, it pauses for 300 ms in between, and all its siblings bypass,
it can be counted out (reasoned, not measured). The false evidence above used to hide that in some rounds.

## Leases on narrow links

Healthy controllers lost their leases in five runs of the campaign, and the suspected cause was a roster that lowers the action delay too early. A delayed lowering was not built:
after other changes, four of the runs recover, and in the fifth, seed 707562, the action delay and the slowdowns are constant.
There a decision of 98 bytes takes 16 ms on a link of 64 kbit/s. One late decision brought 13 copies, from pulls and from polls, which delayed the next slot's until the controller was unlisted.

| Option | Seeds 1 to 12 of that scenario that do not recover |
|---|--:|
| None | 4 |
| A controller with a recorded slowdown stays listed until its timeout | 7 |
| A slower link gets half of the scheduled polls | 1 |

The last was chosen, for links that take longer than a hop to receive a poll from each certifier. On seeds 21 to 44, 1 does not recover, against 8.
Of 250 runs of the campaign with up to 20 controllers, the same two fail with and without it. The pulls are unchanged, and their interval still assumes a decision of typical size.

## The rules of repair and unlisting

One rule repairs the decision, its roster and the verdict: **a controller that lacks an item when it is overdue asks two peers.** They are
leaves of other subtrees and different zones, and one of them also sends the item later if it lacks it, and after a decision its roster and verdict. The schedule allows one to four attempts, by the
declared loss, and up to two more for a verdict if the action delay has room. Further attempts follow at doubling intervals. Lateness must not become more
traffic, so a controller asks less when others ask it for the same item or the backoff has risen, and for a decision later when the tree keeps delivering late. Retries wait until its own link is idle,
and a **narrow** link, one that carries under 32 datagrams per slot, asks one peer after a repaired slot. The scheduled attempts for a verdict never wait, and a slow site times them by its measured link.
One attempt comes a round trip before the lease ends.

A long roster follows its decision. A relay sends it only to its first children, and each child to two siblings, because the relay's own link may just have congested.

A certificate that misses its slot's verdict goes into the next one. The heads hold it until their deadline, in case a newer one comes, unless several acknowledgements
were late: slow links need the time. One that misses a head's deadline follows as a second verdict, which also crosses to another relay's subtree, and goes to whoever pulled the first. The next verdict reveals its loss. A controller that was absent pulls the decisions
that a verdict names, and those that are not due yet.

A missing acknowledgement is polled for, first by the parent and then by the certifiers. A poll carries the decision. A controller whose parent has not sent the decision
also acknowledges to the collector above it.

A controller that ignores its polls until the end of the slot is **unlisted** in the next roster. One that may only be late stays listed until it [times out](../docs/protocol/certification.md#timeouts): if more than t are
missing, if its link is weak, narrow or, with L above 1, lossy, or while slow links are being discovered. A controller that acknowledges is listed again.
One that is unlisted 5 times in 8 s stays out for 20 s, unless more than t would then be unlisted.
