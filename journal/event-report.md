# Reporting an event to the control room

## Problem

The pages, the record and the alerts described the protocol's timing, and were silent or wrong about load. Each case was reproduced with
b1f4541, on real processes or in the simulator, and then repeated.

| Case | Before | After |
|---|---|---|
| A box is replaced after the event (12 processes) | 13 of 13 past slots late | 0 of 13; the site is unknown |
| 5 of 12 dead, so disarmed for 5.5 s | Not listed | One run of 22 slots |
| 3 of 12 dead at 150,000 kW | No alarm | 37,500 kW untaken, in the record, a banner and a metric |
| 3 releases and 3 blocks (30 processes) | 55 of 61 slots, "Target not met" | 55 of 55 |
| 10 of 12 dead for good (simulated) | "Recovery" in 500 ms | "Not reached" |
| Chain of 30 coordinators (simulated) | "A fault hit a controller: 8 killed" | "30 controllers failed over 11 rounds" |

With the request records in place, a Prometheus that scraped three of the 12 processes raised five of the seven new alerts; the waits of a minute and an hour
were cut to 1 s for that. Killing a whole replica group of 20 processes set `absent_groups` to 4.

## The kW that no site took

The sites that matter are dead, so their records cannot be read.

| Option | Assessment |
|---|---|
| Count every unread site as untaken | `--ids` with three sites of 1,000 would report a catastrophe |
| Use only the counted-out lists | A cut-off site that already held the output does shed |
| **A site's own record; without one, the other sites' marks; else "unconfirmed"** | Chosen |

The cluster's output is known only after all sites are read, and 1,000 sites times 345,600 slots do not fit in memory. So each slot sums
the sheddable load by the output that it saw, which is one or two pairs, and the shares are scaled at the end.

The first version took any slot's mark. In the drill, 12,500 kW of a dead site became "unconfirmed" for the 6 s of the disarming: those
slots were marked after the site had returned. Only the marks of applied slots count now.

## A request that is not served

Comparing a gauge of the request with the output fires on any ramp, because a rising request is always a slot ahead. The controller instead
times how long the output stays below the *lowest* value requested since the wait began. It needs only events that the engine already emits.

## The target on the live pages

A slot that a command refuses had proposals, so `summary.json` must count it, and does. Only the live banner leaves it out, which makes the cluster's page agree with a controller's.

A controller's page used to infer its past output from the applied slots, and drew a line through times at which it did not run. It now reads the output journal, which
also says when it was stopped or starting. Leaving all those slots out would have shown "Target met" after a full outage, so one that recovery closes counts, also if that happens later.

Cutting off the controller that the cluster page read showed "invalid" for two slots. The page now asks 16 others before it publishes that. One slot remains, and is true: the
certifiers wait 300 ms for an absent controller, so with a setpoint that changes in every slot, all outputs are invalid meanwhile. The card says so instead of hiding it.
