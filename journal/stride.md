# An agreed stride under overload

A cluster that could not carry four instances per second built a backlog, and stayed fenced. Each earlier
[rule](stall-rules.md) removed one loop, but none lowered the rate. All runs here are simulated unless stated.

## The decision

The roster's ID states a stride of 1, 2 or 4, so consensus agrees on it and no datagram grows. The
[architecture](../docs/protocol/overload.md) has the rules. The slots in between stay slots: each is refused, marked and counted.

**Cost:** those slots are misses, and action takes longer. Without a fault, 120 sites on 64 kbit/s took a stride on 3 of 6
seeds, and then shed after 1,250 to 1,500 ms instead of 750. A proposal for one slot is lost if a new stride refuses the
slot that its reply has named.

## Safety

Controllers close the refused slots without a message, so no acceptor may ever vote in one. `spec/stride.pml` checks that,
with old disks and a change of the committee. A term therefore starts at a multiple of 4.

The model needs one [new assumption](../docs/guarantees.md#disks), and finds the violation without it: more than K acceptors
do not restart with old disks within 750 ms. Rounding each restart's floor up to a multiple of 4 would remove it. That delayed
service after every power cut by up to three slots, and was dropped.

## Late decisions

At first only a timely decision refused slots. After a late one, they waited for recovery, and 810 controllers then took
over 16 s to mark them. The table counts 600 generated runs of 3 to 21 controllers, with crashes on lossless links of 64 to
10,000 kbit/s and 0 to 100 ms.

| Which decisions refuse slots | Runs beyond the round bound (T1) |
|---|--:|
| No stride | 30 |
| Timely ones | 51 |
| All | One run split a slot: `TestLateDecisionRefusesNoSlotThatAQuorumHasPromised` |
| **Those whose quorum had promised none of the slots** | 24 |

## When it rises and falls

| Attempt | Result |
|---|---|
| Any untimely instance is an overrun | Coordinator chains caused a stride on the reference link. Now one instance within 150 ms prevents a rise |
| The time between decisions is the cost of an instance | Declared links of 100 ms took a stride, although their instances overlap |
| No minimum from the declared links | [N247](bugs/n247-few-good-links-are-overloaded.md) failed on 2 of 10 seeds, because the overload came before the stride |
| A stride with little headroom is tried every 256 s | On 50 ms links, a fault of 10 s refused slots for 182 s more. Now only a failed attempt delays the next |
| Acceptors open an instance only at its start | On long links, a fall left the slots that had begun to recovery. With the earlier falls, 44 of the 600 runs above exceeded the round bound, and 25 once acceptors opened those slots |

## Slow disks

From syncs of 500 ms, no slot was decided, so no stride could be agreed. The rounds of a stall ended before their syncs.
Also, a write that waited for the previous sync and then its own counted as a stalled disk. With both corrected, syncs of
700 ms give valid outputs after about 15 s. A sync of 1 s still stops an acceptor's votes.
With syncs of 500 ms, only about a quarter of the slots have complete counts (T5).

## Measurements

Neither the storm nor any of the ten emergency scenarios takes a stride, in one run each.

| Runs | Count | No recovery | Round bound exceeded |
|---|--:|--:|--:|
| Generated or earlier failures, mostly up to 40 controllers, without strides | 1,341 | 7 | 5 |
| The same, on the first build with strides | 1,341 | 3 | 2 |
| Earlier failures of large clusters, on that build | 42 | 4, of which 2 were then fixed | 2 |
| Earlier failures of small clusters, on a late build | 41 | 1 | 1 |
| New seeds of up to 40 controllers on that build, 400 with permanent kills | 1,400 | 0 | 1 |

On real processes, 300 controllers shared one core with 300 busy loops for 30 s. Their outputs were valid 2.6, 3.1, 3.4 and
6.0 s after that, on a host with other load. **Without strides it took 1.7 s**, in one run. Each run ended with an action
delay of 8 instead of 1, for which both the first lease and the first mark wait.

## A restart of all while the acceptors' links are narrow

In 5011825, 785 sites restart, and all acceptors have an undeclared 128 kbit/s. The first guess was that probes and offers fill those links.
They do so only for 4 s. After that the links were mostly idle: the send limit had fallen with the measured rate, and each head or
coordinator reserved 15/16 of it for proposals, which need a horizon read first. Under half of the acceptors' probes of each other were answered.

| Variant, on `restart-with-narrow-acceptors.yaml` | Time to service, seeds 1 and 2 |
|---|---|
| Before | 30 s, and none within 49 s |
| Offers only in the slots that gather | 35 s, and none |
| **A stall reserves at most a quarter of the budget** | 14 and 17 s; 15 and 22 s on two other seeds |
| Both | 15 and 18 s |

5011825 now recovers after 15 s. In a trace of seed 2, the acceptors' first clock frames are 2.4 s wide, because their probes have waited in queues, and such a frame delays the votes.
The next frames, of about 270 ms, take until slot 28, at one to seven probes per slot. The first decisions follow from slot 52 on.

Restarting the own read once the queue has drained, and doubling the limit of background requests after each slot without an overload, gave no gain.
On 24 simulated seeds, service took a mean of 21.9 s instead of 21.6 s, and 3 runs failed the recovery check instead of 4. Neither was kept.

## What is left

| Scenario | State |
|---|---|
| 14000499: 93 sites, t = 27, undeclared 64 kbit/s | [Fixed](bugs/s6-fenced-after-the-faults.md#a-quorum-that-cannot-coordinate) |
| 5019651: 936 sites, bursts of 100 ms | Single outputs lapse. No stride is taken |
| 9604402 | The scenario never starts an acceptor that its change adds ([N273](bugs/n273-campaign-kills-an-added-acceptor.md)) |

N507 was a command that a late decision includes, and that only a later, timely one puts out. It is [fixed](command-replies.md).

In 5019648, one undeclared burst unlisted a site. Once three links are known to be lossy, a certifier now waits for the timeout on all.
