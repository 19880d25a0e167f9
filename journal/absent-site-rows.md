# Rows for absent sites

The [protocol reference](../docs/protocol/feeders.md#absent-sites) has the present rules.

## Problem

The breakers of a failed site stay open, and its load must not be shed again. In f25f110d, three **witnesses** kept a copy of each site's report.

- They had no quorum. A copy could be outdated in either direction, and over 20 fixes added versions, expiry rules and a stored file.
- Each site had to reach three arbitrary peers. Spokes behind a firewall could not (G1).
- A site that failed with its witnesses, or while one feeder was to close, was shed again entirely (BR3).

## Options

The first four were simulated in a prototype, with 625 of 2,500 sites lost after an order of 20 GW. The error is the true off load less the order.

| Option | Error | Why not |
|---|---|---|
| Witnesses | +0.3 to +0.7% | See above |
| An absent site counts as 0 kW | +25% | |
| It counts with its nominal load in the window | −100% if it had failed before the order | Too little |
| The difference of the certified totals, capped by the fleet's mean | 0.0% | A cap by a mean is an estimate, and can shed too little |
| Each site stores its report on all acceptors | Not built | 20 s for one rise (derived) |
| **The difference, corrected by the listed sites' own changes** | 0.0% | Chosen |

## What differs from the first design

| Question | First design | Built | Why |
|---|---|---|---|
| A row | One for each site and order, by nominal load | One for the sites that left together in one order | Only their sum is known. A return then rewrites one row instead of 625 |
| Other breakers move meanwhile | A cap by the last ratio of off to nominal load | Each site states its drop and its gain | That gives a lower bound instead of an estimate. It has no bytes in a calm slot |
| A returning site's statement | A message to the keeper | A field of its report | 625 returns need no datagram |
| When rows count | Once they are decided | At once. The register is for restarts and new acceptors | Each acceptor sees the same certificates |
| A provisional sum | Corrects nothing | The keeper completes it in its next acknowledgement | See "What went wrong" |
| A site in maintenance | Not covered | It states its own row | A crew can close its breakers. That shed 0 kW for an order of 7 MW on real processes |
| A rewind or an upgrade | Absent load is shed again | The expected load replaces the rows | Neither loses a slot. `resume` can, and leaves a phase that shows it |

## Measurements

Simulated on the reference link. "Witnesses" is the parent commit. The rows' figures for 2,500 and 1,000 sites precede the completion of provisional sums.

| Case | Witnesses | Rows |
|---|---|---|
| 625 of 2,500 fail; 3 seeds | +0.24 to +0.49% | −0.02 to +0.02% |
| The same, and the keeper fails 3 to 5 slots later; 4 runs | | −0.02 to +0.02% |
| Bytes of those 3 runs, per slot | 376 to 431 kB | 311 to 342 kB |
| About 300 of them return after 4 s; 1 seed | +0.45% | +0.02% |
| They fail while the breakers travel; 1 seed | +20.1% | +20.0% |
| 8 of 30 fail, 4 return; 20 seeds: lowest, median, highest | −0.2, +3.1, +6.0% | +0.4, +4.0, +12.4% |
| Rotation, while 2 of 200 fail every 3 s; 5 seeds: highest error of each | +8.1 to +10.1% | +8.3 to +9.9% |
| Changes at 1,000 sites, and a rise at 2,500 | 174 and 236 ms | The same |
| 1,000 sites, nine changes in 120 slots | 155.2 kB per slot | 147.7 kB |
| 1,000 sites, one order for 300 slots | 96.4 kB per slot | 93.3 kB |

The −0.02% is the meters' error. The change does not shrink the engine: it deletes about 1,150 lines there, and adds about 1,480.

`absent_ledger_test.go` runs the real ledger and trackers for 8 sites, of which each fails with a probability of 3% in each slot.
No history counts more than is off. These are the shares of the absent sites' load that count:

| Constant window | Crews | A window that moves in each fifth slot | That, and 10% lost certificates | A lagging register | The last three together |
|---|---|---|---|---|---|
| 92% | 90% | 78% | 68% | 84% | 57% |

Each of the sites' four statements is needed: without the drop, 267 of 300 histories count too much; without the returned load 232; and without the two ages 67 and 96.

## What went wrong

- **Constant outages stopped all corrections.** A sum was usable only if its roster equalled the previous one's. With one of 100 sites cut off in each slot, failed breakers were
  not replaced for 37 s. The campaign passed, because its audit allows a new reaction time after each outage. A review found it. The first replacement now comes 6 to 14 slots after the order; with witnesses it was 8 to 13.
- **The campaign found one overcount in its first 2,000 runs, and the model five more within minutes.** All need an acceptor that has missed a certificate or slots:
  - A returned site's gain counted twice if the register lacked its row.
  - Stored rows that lagged took the wrong part of a right total, and a later return then removed too little. Hence the single row after a mismatch.
  - A site forgot its load before the absence at a provisional certificate that the keeper had missed.
  - Without any absent site, the keeper's sum was never provisional, so an old row outlived its site's return.
  - A gain or a drop was relative to another certificate than the keeper's.
- **After a restart of the cluster, the expected load counted pending retries as off,** at a site that had never opened a breaker (1 of 3,532 runs). A full window is no longer trusted.
- **A site that was removed while absent went on counting as off,** because the set of absent sites had not changed.
- **Windows that were decided after a site's unlisting stranded load there.** Only a slot that lists a site can move its breakers.

## Restarts in a steady order

A model tester found on real processes that a dead site's 10 MW were shed again after a restart of the cluster, if the keeper started 3 s late. Other restarts left up to 7 MW
of stranded load that was in service.

- **Cause.** Each step of a row subtracted a bound for the returned sites: 150% of their nominal load without a statement, and their whole statement even if they had only restarted and never had a row.
  After a restart, rows merge and get the full window, so those bounds were large. The difference to an estimate by nominal load then became stranded.
- **Why the campaign missed it.** It ran such restarts, but its audit accepts any missing load while a site is shown as unknown, and every restart shows one. No rule bounded the stranded load from above.
  It now has runs in which no breaker moves during a fault, with `require_absent_load` and such a rule.
- **Fix.** The total gives a second, independent bound, and the better one applies. It needs one more statement, the earlier drop: without it, 190 of the model's 300 histories count too much.
- **Rejected.** Narrow windows for merged rows: a lagging register can lack the window of a site. A keeper that waits until it is current: only the keeper writes the register.

| Simulated steady orders | Runs | Too little counted | Too much stranded |
|---|---|---|---|
| Before | 200 | 31 | 42 |
| With the lower bound | 200 | 4 | 5 |
| With both bounds, and a minimum hold | 400 | 0 | 0 |

The four remaining runs of the second row had a surplus closing just as sites stopped. That is no steady order, so the minimum hold keeps such a surplus.
The model's shares rose from 92 to 100% under a constant window, from 90 to 93% with crews, and from 84 to 100% with a lagging register.

## A site without its disk

Its return deleted its row, and it reported its open feeders as stranded: 32 MW were off for an order of 16 MW, on real processes. Now 16 MW are.

| Option | Why not |
|---|---|
| Count each open, selected feeder with its estimate | It can have tripped, or have exported. That sheds too little |
| Divide the row among the feeders by nominal load | Once one closes, the share of the others can exceed their load |
| Keep the row at the keeper while the site is listed | Only the site sees its positions, and the ledger assumes that rows have only absent sites |
| Withhold the site's report until it has its row | No sum is complete meanwhile, so no failed breaker is replaced |
| **The site asks while it is unlisted, and keeps the row as one sum** | Chosen. A lost answer costs only the old result |

The sum is not stored. Its feeders are stored as unknown instead, so that the next process states no peak that lacks it; the keeper would give that load to other absent sites.

## What it costs

- A site that returns without its disk cannot tell its shed feeders from trips. Unless it inherits its row, they are stranded, and others replace them. An exempt one is in no total.
- Sites that fail during a rise are replaced with all load that no complete certificate has had. If 10% fail within 2 s of an order of 5 GW, the excess was up to 431 MW in 3 seeds, against a limit of 300 MW that the witnesses met.
- Load that was stranded before a site failed is shown only as unknown.
- A site's figure in the fleet view is an estimate if others failed with it.

## Open

The campaign's failures at that time were [not those of the rows](wrong-feeder-loads.md).

- The audit accepts a missing load whenever a site is shown as unknown, unless `require_absent_load` is set. Only the campaign's steady orders set it.
- The totals can still stand still under an outage in each slot (FT1).
- Rises while the register holds rows, and the bad day's scenarios with feeders, have not been measured.

## Sums that lack listed sites

A timeout certificate has the sum of the sites that have answered, and arrives in most slots of constant outages (FT1). Two uses were considered.

**As a baseline of the rows.** That would give totals in each slot, and keep more of the load of sites that fail during a rise (BR3). It was not built:

- Two heads can certify one slot with different silent sites. The keeper's rows would then complete another head's sum, and count a site twice. The completion would have to name its version.
- Such a certificate arrives after the next acknowledgement. The sites' gains then refer to an older one, and are ignored. Each return would cost the row of the next failure that load,
  whereas a failure and a return between two complete sums now cancel exactly.

**As an upper bound,** with 150% of nominal for each site without a figure. A shortfall below that bound is certain, so the window can grow. This was built, and reverted
("Grow the window from sums that lack listed sites"). Simulated, with 30% failed breakers, an order of 1.5 GW at 1,000 sites, and 3 new outages of 2 s in each slot:

| Seed | First growth by over 5%, in slots after the order: without, with | Error after 50 slots: without | With |
|---|---|---|---|
| 1 | 22, 11 | −118 MW | −220 MW |
| 2 | 10, 10 | +18 MW | +18 MW |
| 3 | 25, 9 | −126 MW | −52 MW |

With 25 and 200 sites, the bound was too loose to matter: 9 runs ended with the same windows. Each growth makes the rare complete sums stale, because those must describe the present window.
The next thing to try is a complete sum of an earlier, smaller window, plus the estimate of the feeders that were added since.
