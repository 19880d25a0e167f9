# Timeouts for long values

All figures are simulated.

## Problem

`hundreds-write-on-narrow-links` failed or passed with each change of the random draws. Even a run that passed fenced all
296 sites for over a second, after the last fault, when all sites began to write.

Its links carry 128 kbit/s, and the stride is 2. Within seven instances, proposals and votes grow from 27 to 145 bytes. The timeouts assumed
typical datagrams, so round 1 timed out while its proposals were still being sent. The reports of 29 acceptors then occupied
each coordinator's link for 310 ms, so round 3 began too, and the sites sent 800 to 1,600 pulls per instance. The next instance started behind those
queues. The stride rose about 14 slots later, and a lease lasts 8.

## Options

`long-values-under-a-stride.yaml` has those links and writes, without faults, for 50 slots. The shares count the statuses of all sites, once per slot.

| Change, with the seeds 4 to 12 | Runs with invalid outputs | Invalid, mean | Disarmed, mean | Slowest decision at one site |
|---|--:|--:|--:|--:|
| None | 8 | 11.8% | 3.2% | 1,535 ms |
| The stride rises after 2 overruns instead of 4 | 8 | 10.2% | 4.1% | 1,535 ms |
| Round 1 allows for the size of the whole state | 3 | 0.9% | 0 | 1,222 ms |
| So do later rounds | 2 | 2.5% | 0.9% | 1,555 ms |
| So does the first pull | 0 | 0 | 0 | 987 ms |
| All three, by the size of the newest delta | 4 | 2.0% | 0.02% | 1,100 ms |
| **All three, by twice that, up to the whole state** | 0 | 0 | 0 | 950 ms |

A stride that reacts sooner gains nothing, because its roster waits in the same backlog. The whole state would delay
repairs for as long as many sites hold, although the deltas are short then. The newest delta alone lags behind the growth.
The last row also has no invalid output with the seeds 1 to 3 and 13 to 15.

The cost is that a crashed coordinator or a lost decision is noticed later while values are long: by about 100 ms on these links.
Without a stride nothing changes, so that cost cannot reach a network that meets 150 ms.

## Backlogs remain in some runs

`TestLongValuesUnderAStrideCauseNoBacklog` failed after a change of the polls had moved its random draws. An instance with these values takes about
the whole stride, so its datagrams queue behind those of the previous one. In each of seven inspected runs with a backlog, a slot had needed a third round.
Above 64 expected bytes, round 1 and the first pull now allow for twice the size.

| Seeds 1 to 100 | Valid, mean | Runs below 99.5% | Below 90% | Groups of 5 seeds below 98% | Datagrams per slot |
|---|--:|--:|--:|--:|--:|
| Before the change of the polls | 98.4% | 14 | 5 | 6 of 20 | 945 |
| After it | 97.2% | 16 | 7 | 8 of 20 | 965 |
| **With twice the size** | 98.8% | 13 | 3 | 2 of 20 | 894 |

The standard error is about one percentage point for a difference of the means, and about 20 for one of the datagrams. So only the lower load is established.
The backlog stays open as N996. The worst run still has only 65% valid outputs, and the test still depends on its seeds. With 145 bytes in `getLongCycle`, four failing seeds were unchanged.
The cost, derived, is that the delay above doubles for such values, within the same limit of 500 ms. **Test:** `TestFirstRoundAllowsForTwoInstancesOfALongState`.

`TestKnownIssueLongValuesUnderAStrideStartABacklog` is the expected failure of N996. It searches for a seed with a third round, a later decision after 1.5 s, and under 90% valid outputs.

## Two faults of the collection on 64 kbit/s

With 30 sites that all write, 8 of 18 runs had a slot with a third round. Backup offers made collectors send again after their complete offers.
Those raises reached the three coordinators on both sides of their proposals, so each proposed another value. A wait of two transmission
times after each raise left 5 of 18. Ignoring raises once every group is complete left none.

With 120 sites, a relay without an offer dropped its child's provisional one, and a request from below both lost in 11 slots in a row.
Each relay now forwards it, and one below another relay sends it earlier. In four runs, the refused slots fell from 29 to 5 of 320.
In two others they fell only from 55 to 47 of 160; the one that was checked had taken a stride.

## Next steps

- The original scenario also collapses at a stride of 1, where the writes coincide with shutdowns and an undeclared delay.
  The same rule may help on every link that is too slow for 150 ms. That was not tried.
- `getLongPayloadBytes` predicts 114 bytes for these values, so the minimum stride rests on too short a size.
