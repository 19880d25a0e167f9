# SP5, N580: hosts without spare CPU time stalled, and the protocol multiplied the load

- **Found by** runs of `national` on real processes, and traced by a model tester of large clusters.
- **Fix:** the rules of [saturated hosts](../../docs/protocol/overload.md#saturated-hosts).
- **Tests:** `TestEmergencyOnSaturatedHostsCausesNoStall`, `TestOnlyRecurringWaitsSaturateAHost`, `TestMinStrideOnSaturatedHost`; repro/scale/shared_cores_stall_national.py.
- **Cost:** on a saturated host, a lost decision is pulled later, and the stride rises sooner and falls later.

## Symptom and cause

2,500 real processes of `national` on 32 cores stalled for 2 to 10 s when the first emergency began, and outputs differed for 6 s.
On a faster host the same run took 9 cores in steady slots and 22 at that moment, without a stall. So the trigger is load near the
host's capacity, and not the 50 sites that are cut off in the same slot.

The [CPU model](../cpu-model.md) reproduces it with 78 controllers per core and a factor of 4: the slowest decision takes 13.7 s. It had
only been run below saturation. Counting each slot's datagrams by kind showed four causes:

1. The backoff judged a slot only when it was due, and then took four late ones. With an action delay of 9, it rose 14 slots after the backlog began.
2. Meanwhile every controller pulled every open slot, and fetched it too. That was 7,000 to 12,000 of 25,000 datagrams per slot, for decisions that did not exist.
3. Late slots on fast links counted as crashes, so the rounds timed out on schedule. A later round takes no new roster and is no sample for the stride, which rose after 26 slots.
4. Under a stride of 4 an instance has the host to itself and looks fast. So the stride fell directly to 1, and the stall began again.

## Options

Simulated: `national` scaled to 624 sites and t = 10, with 78 per core, 170 slots, the factors 3, 3.5, 4 and 5, and four seeds each.
The figures are means over the runs.

| Variant | Slowest decision | Valid | Longest difference | Slots with a setpoint |
|---|--:|--:|--:|--:|
| Before | 10.3 s | 77% | 2.6 s | 94 |
| Only the stride's rules | 6.3 s | 89% | 1.5 s | 87 |
| Only the backoff, the fetches, and pulls delayed by five host delays | 2.5 s | 97% | 0.9 s | 120 |
| The stride, the backoff and the fetches | 1.4 s | 99% | 0.4 s | 107 |
| Those, and pulls delayed by five host delays | 0.9 s | 99% | 0.5 s | 113 |
| The same with a threshold of 10 ms; of 30 ms | 0.9 s; 2.0 s | 98%; 97% | 0.4 s; 0.6 s | 114; 107 |
| **Those, and pulls that follow the previous decision** | 1.1 s | 98% | 0.3 s | 114 |

The last row reuses the rule of tight budgets, and needs no further constant. Both rules for pulls together gained nothing.

These variants took any wait above the threshold for saturation. One pause would then delay the pulls with which a controller returns, so the
final rule needs waits in three slots. On six seeds each, its slowest decision takes 0.6 to 1.1 s at the factors 3.5 and 4, with 96 to 100% valid.

On 20 other seeds at 3.5 it takes at most 1.2 s in 19 runs and 3.6 s in one, and outputs differ for at most 0.5 s.
The backoff's rule is off in a controller's first 4 s, because it delayed the clock probes after a restart.

Real processes of `national` on only 16 cores of a busy host, 90 slots, one run each:

| Build | Slowest decision | Valid | Longest difference |
|---|--:|--:|--:|
| Before | 21.1 s | 50% | 0 |
| With the rules | 1.2 s | 97% | 2.1 s |

The script with 250 real processes on 2 cores of a busy host, alternately, two runs each:

| Build | Slowest decision | Valid | Longest difference | Mean datagrams per slot |
|---|--:|--:|--:|--:|
| Before | 5.5 and 4.4 s | 57 and 79% | 10.8 and 5.5 s | 2,350 and 2,440 |
| With the rules | 0.7 and 2.6 s | 98 and 99% | 0.25 and 0.08 s | 1,360 and 1,300 |

The script with 1,000 real processes on 8 cores of an idle host, alternately, three runs each. They took only 3.8 to 5.1 cores, so most did not saturate it.

| Build | Slowest decision | Valid | Longest difference |
|---|--:|--:|--:|
| 55b1d67d | 5.1, 0.3 and 0.3 s | 74, 100 and 100% | 7.5, 0.04 and 0.07 s |
| With the rules | 0.3, 0.3 and 0.4 s | 100% | 0.03, 0.04 and 0.06 s |

The rules apply only on a saturated host, so no run with free CPU time changes unless a controller pauses three times in 4 s.

## What is left

At a factor of 5 an emergency needs about twice the cores. Outputs are then valid for 92 to 100% of the time instead of 58 to 91%, but differed for
up to 2.5 s, and in two of six runs a few overtaken slots were closed only by recovery, after 6 to 8 s.

One run reported wrong counts. That was the simulator's record: it took a send that its CPU model had delayed by over a slot for a wrong clock.

With 200 sites at a factor of 100, the checker rejected the output in 2 of 24 runs before these rules, and in 4 with them. In the traced run six slots had
no mark, so the output was rightly suspended. The specification took those marks for timely, because it used the longest recent action delay.
With each slot's own delay, 40 seeds pass.
