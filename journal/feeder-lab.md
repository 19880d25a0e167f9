# Checking and recording feeders

The rules of allocation had been tested only slot by slot, without an engine, a network or lost messages. [The benchmarks](../docs/benchmarks.md#feeders) have the results with them.

## The checker

| Option | Result |
|---|---|
| Record the certificates' sums, and repeat `Decide` | Rejected: it would agree with a wrong sum, such as a report that counts twice |
| Bound the sums by the true breakers and the commanded loads | Chosen. A feeder that has changed recently counts with 0 to 150% of its nominal load, so an error of one feeder shows only in a settled state |

3,150 campaign runs of up to 24 sites, all forced to have feeders, found no bug in allocation; the last 1,250 ran with the final checker. A model tester found several on real processes at the same time.
The equipment has no trips by protection, no drifting load and no silent gateway, and the campaign never changes the table. [They were added later](feeder-campaign.md).

These rules of the first checker were wrong:

| Rule | Counterexample |
|---|---|
| A command needs a lease | Equipment follows an armed output, which a site can have just before its first lease |
| Every rise adds enough at once | After a recent change, the coordinators have only estimates |
| A feeder that enters is always opened | One that was skipped, and enters again before its exit is applied, stays skipped |
| A returning site closes after 3 s | It waits until the output is covered |
| Two applied slots with no output between them are parent and child | The second can continue a vote for a release, whose slot was closed without an output |

It also passed an engine that opened nothing, because the only check of a shortfall needed 12 s without any crash. The check of each rise closes that gap.

## Measurements

- The first engine settled up to 324 MW above an order of 5,000 MW in `combined` (24 events; median 228). The engine of `f750b3f6` gives 247 and 161.
- More rises miss the action time with feeders: 7.8% against 2.2%. This is not traced. Longer values and acknowledgements are the first suspect.
- The first Modbus master served 100 sites in one loop, on a starved host. Orders of 100 MW shed 147 to 205 MW, with second actions like those for failed breakers. One thread for each site ended that.
  The excess stayed, because only a fall or a rotation step trims the window. A trim after a late confirmation would remove it, at the price of more operations.
- N570: the specification lets the previous members confirm a rise in an epoch's first slot. A site that the epoch removes is already fenced then, and the slot is refused. It fails in 20 of 21 seeds, and needs no feeders. The fencing was a wrong guess: see [the cause](bugs/n570-removed-site-hides-offers.md).

## The record

| Option | Result |
|---|---|
| Derive outages from the stored windows | They do not show a skipped feeder or a failed breaker |
| A new journal | It would repeat the audit log's queue, retention, API and offline reader |
| A snapshot of all shed feeders in each audit entry | 250 feeders would write about 4 MB for one event (an estimate) |
| One entry for each change, with the number of shed feeders | Chosen. A reader goes back until it has found that many |

Over 20 real events, the record gave 2.66444 MWh, and the masters 2.66452.
