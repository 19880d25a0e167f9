# The dashboards and the report

## Problem

A model-labelled review in a browser found that the pages said false things. The dashboards showed the newest decided slot as
"Setpoint": 38,093 kW on a cut-off controller whose output was 38,799, and "none" after 60 s of outage. The report said "Within
150 ms 100%" for a cluster that was dead for 160 of 200 slots, and for a run interrupted after 91 of 10,000. Its red dots differed
from the counted misses in both directions.

The common cause: the script derived its figures from raw slots, with its own definitions. Now the Go source classifies each slot
(`webpage.Outcome`) with the function that the summary uses, and takes the output from the status. The script only draws.

## Slots that left the fractions

| Case | Before | Decision |
|---|---|---|
| No healthy controller | Counted as "without a proposal" | A miss. Its latency is infinite; leaving it out of the percentiles would keep a p99.9 under 150 ms for a dead cluster |
| Interrupted run | Fractions of the slots reached, and no hint | The same fractions, with `planned_slots` and the verdict `incomplete`. Counting the remaining slots as misses would invent measurements |
| The survivors of an outage refuse proposals | Did not occur until controllers began to refuse what they cannot deliver | See below |

The third case showed as grey dots on the live page. With 20 of 30 controllers killed for 160 of 200 slots (simulated), 56 slots
left the fractions, and the run read 27.8% on time instead of 20%. Counting every slot in which no healthy controller is live was
rejected, because the failure detector would then decide what counts. The drivers now record each refusal, and such a slot counts.
As a second guard, the verdict counts any late slot without a proposal.

## Was the run long enough?

"At least 1,000 slots" was rejected: a system that misses 0.2% passes 1,000 slots without a miss in 13.5% of the runs. The verdict uses
the one-sided exact binomial test at 95%, which needs 2,995 slots without a miss. Misses come in bursts, so this is a lower limit.

## The list of late slots

| Option | Result |
|---|---|
| Collect in the browser | Not built: a page opened after the event shows nothing, and a hidden tab has gaps |
| Log every event in the controller | Not built: work in every slot on every controller, for a page that is rarely open |
| Build the log from the stored records at a request | Chosen. The first request reads 2,400 records, and later ones 240 |

A row's cause is frozen, since rows that merge and split as recovery closes their slots do not stay still.
Two first guesses at causes were wrong, and showed in real data. "More than two rounds" blamed the coordinators for a slot that was
first decided at 127 ms and reached its last controller at 4,445 ms; the lab now names the longer of the two steps. And the last three
or four slots of an absence, being less than 1 s late, read as a slow link; they now take the cause of the slots before them.
The ten slowest slots were all from one outage, so the table takes one from each run of misses.

## Drawing

uPlot's stepped line draws nothing for one value between gaps, and its cursor takes the nearest point, which is the next slot in the
right half of a step. The charts now have their own path builder, in which slot i covers i to i+1, and slots that share a pixel are merged
into their minimum and maximum. Rows are JSON arrays instead of objects. The two changes were not timed separately.

Opening a report of 100,000 simulated slots of 7 controllers with 5,005 pauses, in headless Chromium without a GPU, alternately,
on a 32-core machine under other load (load average 38):

| Report | Size | Seconds |
|---|--:|---|
| 9b27cf8 | 11.8 MB | 11.7, 11.1, 11.9 |
| Now | 5.0 MB | 1.13, 0.91, 0.98 |
| Now, with 99,960 misses | 14.0 MB | 1.31, 1.27, 1.39 |

The first version of that scenario had 5,000 kills. The simulator slowed to under 90 slots a second as the run went on, also at 9b27cf8.

A canvas keeps its screen width when printed, because no ResizeObserver runs first. The report sets a 700 px layout in `beforeprint`.

## Stale data

The page used to wait for a 5 s request timeout. A timer now runs from the start of the last answered request. After SIGSTOP of a real
controller, its page was marked after 613, 683, 839, 920 and 957 ms, each including the request that injected the fault.

## Fault controls

The page printed the size of its selection, and the server skipped controllers silently. The reply now says who got the fault. The second
click of a double click was a second request, which failed; the selection is now cleared before the first is sent.
