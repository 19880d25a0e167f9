# Staying armed on bad links, and acting while links congest

All figures are simulated. "Before" is fddebe7. Other work on the engine went on meanwhile, so only the rows of single changes isolate a cause.

## Controllers that were fenced long after the last fault

49 failed runs of the campaign ended with a few controllers fenced, disarmed or invalid. Many showed an invalid time near 1,250 ms, and the first guess was a lease's restart.
It is only the check's threshold: 1% of its longest observation. Without their faults, most of the runs showed the failure all the time.

| Cause | Change | Gain by itself |
|---|---|---|
| On a narrow link, one late decision brought up to 11 copies from pulls and polls, which made the next one late | Pulls wait for an idle link and ask one peer. Polls take an eighth of the link. The schedule allows for a slow acceptor's votes | Four runs: 24 to 197 fences per controller-hour, then 0 |
| At 64 kbit/s in a tunnel, five proposals fill half a slot | A narrow acceptor is no spare for faster ones | 52 and 25, then 0 |
| Such an acceptor opened rounds behind its own queue, and three coordinators answered each | It waits for an idle link, and one answers | 3.9 and 1.9, then 0 |
| An outage of 50 ms took both polls, and any unlisting costs two slots of the lease | Polls go on until the draft. Weak, narrow and lossy links wait for their timeout | 9 of 9 runs had a fence, then 2 |
| The pulls' doubling intervals skipped the last moment that could renew the lease | One attempt is timed for it | 25 fences in five runs on three seeds, then 8 |
| With 10 ms and L = 1, a lease did not outlast one outage of 100 ms | L allows for that on declared lossy links | 3.2 and 2.4 per hour, then 0. These clusters act after 500 ms, not 250 |
| A coordinator with a budget of 32 had none left to acknowledge | Acknowledgements may use the reserve | 12.2 per hour, then 1.5 |
| On 1 ms links every controller pulled in most slots | The pulls allow for the hosts' jitter | 29.4, then 12.2 |
| With L = 8 to 15, a decision that overtook another invalidated the output seconds before either was due | Only a gap up to the lease's slot counts | Invalid for 0.7% to 1.4% of the time, then 0 |
| One burst took a long link's acknowledgement with all its copies, and no time was left for a poll | The verdict's repair overlaps its broadcast, if the long links are few | 3.6% and 2.0%, then 0.2% |
| A certifier with a budget of 32 reserved all of it, and never polled | The reserve is a sixteenth | 3.4%, then 0 |
| A rise of L, or two lost certificates of steady slots, disarmed everyone | Only a slot that can change the output counts | 425 per hour, then 0 |
| A verified frame of over 500 ms was never renewed, and its controller never acknowledged | The limit follows the schedule | Two runs that never listed a site |
| A tally kept the conditions of only its 12 lowest IDs, and every acceptor on a slow network states one. Sites above them never ended their maintenance | The only limit is the wire's | 2 of 4 seeds of one run, then 0 |
| With L = 4, three lost certificates of steady slots disarmed a slow site | Slots stop being steady after two | One seed |

Seven runs had a stale wide frame or unpaced recovery, and about twelve were overloads of the whole cluster.

On 40 new random clusters of 4 to 50 controllers per row, without faults:

| Links | Controller-hours | Fences per controller-hour, before | After |
|---|--:|--:|--:|
| 1% to 2% of loss, mostly in bursts of 20 to 100 ms | 105 | 0.63 | 0.01 (one) |
| Some at 64 or 128 kbit/s | 40 | 3.47 | 0 |
| Some or all at 30 to 100 ms | 40 | 0 | 0 |

The two remaining fences that were traced each had two outages in a row, from before the decision until the lease's end. The recovery check now excuses that case, from the link model's record.
The time still counts as invalid.

Two wrong outputs were found on the way. After a fall of L, a paused controller stayed armed although a later slot had been applied first. And in a small cluster, every retry of a pull could
ask the same cut-off peer, so that a controller never got the roster, and no census lowered the floor.

### Eight more runs, of e471525

The first guess was the damping of controllers that flap. The drafts showed none that was damped.

| Seeds | Cause | State |
|---|---|---|
| 4601035, 4625626, 4630144, 4630469, 4636486, 4651068 | The tally's limit dropped the request that ends a maintenance or a shutdown | Removed by e740008 |
| 4620848 | The tally kept the requests of IDs up to 29. Controller 41, at 64 kbit/s, went on serving as a head, and timed out behind its queue | Removed by e740008 |
| 4631388 | With 2% of undeclared loss in bursts, a head lost six acknowledgements, and polled four of those leaves only after the draft. Further losses took all three certifiers' first polls to one leaf, which they unlisted before its timeout | **Remains.** The leaf was disarmed for 545 ms |

On seeds 1 to 6 of these eight scenarios, e471525 fails 15 of 48 runs, and dabb7ca none.

A head postpones its polls again whenever the number of overdue leaves changes. Postponing them only when it falls was tried on the links of 4631388, in 11 runs of 6,000 slots without faults.
The rounds in which some draft unlisted a healthy controller fell from 72 to 57, but single runs had between 0 and at least 19. That shows no clear gain, and earlier polls add load under congestion, so the rule is unchanged.

## Emergencies

`emergency/combined`, 12 to 16 seeds per row. Each row adds to the last, and the runs are chaotic.

| Change | Mean shed, ms | Outputs differ, mean, ms |
|---|--:|--:|
| None | 1,581 | 178 |
| Whoever subscribes to a decision gets its roster and verdict too | 1,583 | 117 |
| A certifier keeps its polls while they cannot complete the round | 1,418 | 123 |
| Siblings pass on a long roster. It had queued for up to 600 ms at congested heads, ahead of their acknowledgements | 1,324 | 144 |
| A verdict's scheduled pulls ignore the backoff, and the next verdict reveals a lost second one | 1,337 | 259 |
| A second verdict crosses to another subtree instead of being repeated, and a slow certifier stops earlier | 1,281 | 124 |

The fifth row shows no gain. It stays because each part removes a traced lag of a whole slot.

On seeds from 90001, which no change was tried on:

| Scenario | Seeds | Result | Target |
|---|--:|---|---|
| `combined` | 12 | Sheds in 1,000 to 1,500 ms. Outputs differ for at most 87 ms; 501 on one of eight earlier seeds. After the last changes, one of six shed in **1,750** | 1,510 and 500 |
| `hurricane` | 6 | 1,250 to 2,000 ms | 2,000 |
| `zone` | 12 | 500 ms, once **750** | 550 |
| `zone-lte` | 12 | 750 ms, three times **1,000**; before, 10 of 12 other seeds missed | 760 |
| `crash-every-slot` | 12 | Acts within 1,500 ms, three times **1,750** | 1,500 |
| Storm at 128 kbit/s | 2 | Outputs differ for 0.03% and 0.06% of the time | 0.1% |

- The traced miss of `zone` had a dead relay below a dead head. Its children's bypass is lost too, so their 300 ms can only count from a poll.
- In `zone-lte` every action takes at most 750 ms. A slot that lacks the offer of a site that has just fallen back adds the fourth slot, in one case for 1 kW.
- In `crash-every-slot`, two certificates in a row miss their verdicts, mostly after a late decision.

## Rejected

| Option | Result |
|---|---|
| L grows by up to 2 while four decisions in a row are late | On 54 failed runs, 40% fewer fences, but 24 failures against 26. A local measurement would set a shared timeout |
| An inherited timeout unlists nobody while more than t others are late | It kept 400 dead controllers listed, and `hurricane` took up to 3.8 s. Now a timeout is not passed on once a later certificate includes its controller |
| Every first pull waits for an idle link, and a narrow link always asks one peer | Late slots in `tiered` and at 448 kbit/s |
| A slot also grants a lease to those that only its predecessor lists (not built) | A crash in every slot would stop depth 2 |
| The repair overlaps the broadcast with any number of long links | In `cellular`, action within 750 ms instead of 1,000, but outputs differed for 48 ms instead of 11 (one seed) |
| Rate checks with short answers on every link | Too noisy to end a small slowdown |
