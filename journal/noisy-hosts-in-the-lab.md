# Noisy hosts in the lab, and marks that name nobody

## The problem

The simulator gave the storm 99.9% of its slots on time. [Ten real machines](separate-machines.md) gave it 39%, and actions of up to 6.7 s.
The lab could neither repeat that, nor say how much of it a better protocol could remove: a site whose own host stalls is late under any protocol.

## Replaying the delays

The runs had recorded the longest delay of each controller in each slot. The traces keep the median and the 90th percentile of each host and slot, so they keep what matters most:
hundreds of neighbouring controllers stall together, for several slots in a row. They do not show how many wake-ups of a slot were late. So there are two models.

| Model, at f25f110d | Slowest action in the storm | Median shed in `national` |
|---|--:|--:|
| One stall in each slot | 3,500 ms | 1,204 ms |
| Every wake-up late, by up to the longest delay | 11,500 ms | 1,341 ms |
| Real | 6,664 ms | 1,142 and 1,557 ms |

The simulated rows are from a prototype with the same draws. Reality lies between the two in the storm, so both stay. The earlier `host_delay_ms` delays only the first 25 ms of a slot, by at most 100 ms, and independently at each site.

A stall delays timers and datagrams. A client's write and the end of a sync still reach the simulated engine during one, so the model is slightly optimistic there.

## Who is undisturbed

| Option | Why not |
|---|---|
| Those that the certificate does not count as missing | The product would choose its own sample |
| Those whose longest delay of the slot is below 20 ms, from the traffic records | It needs no new record. But it drops a site that stalls after it has acted, and an action that takes three slots needs all three. Real hosts also book a stall in the slot in which it ends, and the simulator in the one in which it begins |
| **A record for each stall of 20 ms or more, with its end** | Chosen. A real process needs only the first of each slot, because that removes it from every slot that it has not applied |

The definition has a bias. The longer a site waits, the likelier it is to stall and to leave the sample. In 200 slots of `storm-replay` on the protocol of f25f110d, the slowest shed is 2,474 ms at all sites and 1,756 ms at the undisturbed ones, while the slowest actions are 12,338 and 11,500 ms.
The quiet hosts keep the sample from emptying. `controller_fraction`, 73% there, shows its size, and the figures of all healthy sites stay beside it.

That run also shows what the figure is for. Undisturbed sites decided 94% of their slots on time, and yet were valid for only 2% of the time. They waited for the others.

## Refused requests

`committee-loss` reported a slowest shed of 175 ms, although no request after the loss was served. The controllers refused them, and `shed_ms` followed only accepted requests.

A wrong guess: counting a refusal for its own slot gave 250 ms. The workload's masters write every 11 slots, so each refused request seemed to end after one. A refused request now stands for the time that its client asked for, or until the client writes again.
The run now reports 12.5 s, until the clients end their requests.

## Checking a mark that names nobody

A named mark is compared with its list. An action mark has only a count.

| Option | Why not |
|---|---|
| Pass the issuer's list to the checker beside the protocol, as the prototype did | It works only in the simulator, and trusts the engine for the evidence |
| Check only the leases | A certificate could then act with any number of sites missing, and claim none |
| **Check the leases, and count the members without the decision** | Chosen. The count can be too high, because acknowledgements get lost, but never too low |

A real decision can be recorded after the mark that rests on it, by the clock tolerance or by a pause. So a count that seems too low is judged 4 s later.

The specification lets the output change after an action mark, where it required a named one. Its deadlines for following the holds still count named marks, which carry the census. The limits on cost are unchanged.

Variants of the engine, on 40 simulated sites, of which one is cut off every 7 slots, and a zone once:

| Variant | Violations |
|---|--:|
| Unchanged | 0 |
| The count is one too low | 58 |
| `max_excluded` is ignored | 272 |
| The leases are ignored | 0 |
| The deadline is 40% earlier | 0 |
| The deadline is 40% earlier, and the leases are ignored | 30 |

Ignoring the leases alone broke nothing there, which was a surprise. With a constant action time, a silent site's lease ended 84 ms into the slot, and the deadline came at about 110 ms.
So a plain storm need not test that wait. On a later build, the same variant failed 14 of 100 campaign runs, and broke promise 4 in 1,586 cases on 20 sites with an outage in every slot and a changing link delay.

## The campaign

A quarter of the runs each get `action_wait_ms`, random stalls of up to 2 s, and up to three series of constant outages. They are drawn from their own stream, so each seed keeps its other faults.
The checker books a stall in every slot that it overlaps. At first it excused nothing after the end. Seed 8300481 then broke the limit on cost, with 555 datagrams against 544, in the slot after a stall of 1 s:
the process worked off its backlog. A process cannot tell such a stall from a pause, so one of 250 ms or more now gets a pause's 2 s to settle.

### A false split

Seed 8500445 showed two valid outputs that differed for 0.6 ms. Both controllers changed at one boundary, by clocks that were 0.6 ms apart, which promise 1 allows.
The checker knew only a slot's due time and the next boundary. This slot was due 255 ms before the boundary of its action delay, and acted only there, because the action time had just fallen.

### Removed acceptors that announced an outage

Seed 8300327 broke the limit on cost with every seed, also at f25f110d. It needed no noise: 35 removed acceptors kept running, and each sent 16 announcements in every slot, which were all answered.
A removed acceptor gets no decisions, and members announce themselves only to members. So it behaved like the lone survivor of an outage, for the 2 minutes for which it kept its duties.

Muting removed sites would be simpler, but one of them can be the only site with the newest epoch. Instead, a reply that shows a recent decision in the sender's own configuration now ends the extra announcements.
A removed acceptor of 100 sites then sends 1.6 datagrams per slot instead of 19.7, and that run takes 230 datagrams per slot instead of 1,320.

### A decision that only the dead had

With `--permanent-kills`, seed 7700113 failed at f25f110d: no running controller stored slot 47, which controller 6 had reported.

Under 72% loss, four of seven acceptors had voted, and only controller 6 had learned the outcome. All controllers then restarted, and 6 and 4 were later killed for good.
Five restarted acceptors are no recovery quorum, which is six. They hold three votes, and two copies of them, which prove no fourth voter.

In another run, 6 has not voted, and 4, 6 and the two acceptors without a vote close the slot as refused. Those two then return with old disks, which t = 2 allows, and copy the minority's vote.
The five cannot tell the runs apart. This is the [known limit](bugs/d4-reported-decisions-unreadable.md#the-limit), so `pending` was right, and the recovery check was wrong.

| Option | Why not |
|---|---|
| Skip each slot that no survivor stores | That exemption [was removed](bugs/t4-loosened-checks.md), because it also hides a lost decision |
| Draw no restart together with a permanent kill | The campaign would lose the runs that test the proofs from votes |
| **Restart the dead in exactly that case, and then require the slot everywhere** | Chosen. The simulator decides the case from its own record of the votes. It also tests the rest of the promise: nothing is lost |

With that, seed 7700113 passes, and `TestReportedSlotClosesOnceItsReporterReturns` builds the case on purpose.

### What remains

These campaigns ran on new seeds, after action certificates were complete.

| Runs | First seed | Clusters | Failed |
|--:|--:|---|--:|
| 1,369 | 9100000 | Up to 100 controllers | 2 |
| 3,000 | 9300000 | Up to 60 | 10 |
| 560 | 9200000 | Up to 1,000; interrupted, so it has fewer large ones than its share | 2 |
| 300 | 9400000 | `--holders` | 0 |
| 300 | 9500000 | `--permanent-kills`, up to 40 | 1 |

None broke promise 1 or 4. "Failing seeds" compares the reduced scenario, without stalls and `action_wait_ms`, on the new build and on f25f110d.

| Seed | Failure | Failing seeds, new and old | Status |
|---|---|---|---|
| 9300750 | Without any fault, each site is fenced for 20 ms in the slot after a request expires. A refusal then waits for late offers, and outlasts the shorter lease | 6,885 fences in 1,500 slots; 0 | New, and a known issue. `valid_fraction` hides it, because those slots have no proposal |
| 9200555 | Promise 2: the output stays too high while four of nine sites keep returning with old disks | 2 of 61; 2 of 61 | CF5 |
| 9301365, 9301630, 9500125 | Promise 3 | 19 of 20, 6 of 6 and 3 of 6; the same | Not traced. They resemble T1 |
| 9101020, 9301717 | Promise 5, on budgets of 16 and 32 | 7 of 12 and 6 of 6; the same | T2 |
| 9302268 | Too much load stays off | 2 of 6; 4 of 6 | CF1 |
| 9302351 | A selected feeder gets no command | 3 of 6; 5 of 6 | CF2 |
| 9302141, 9200106 | Too little load is off | | Both pass on a later build. The cause was not traced here |
| 9301291 | A clock stays unverified | 2 of 6; 0 of 6 | CF3. It may be new |
| 9300219, 9301511 | Queued changes are not in force in time | The first fails on both | CF4 |
| 9100742 | At 1% loss, a site gets a decision over 200 ms late, and is disarmed for 46 ms | Once in 6,000 slots on both | The lease works as designed |

The campaign also found that one lost decision in a steady slot fenced a site, 25 times in 40,000 slots of sites. That was fixed before action certificates landed.
