# N1090: slightly late links disarm sites for milliseconds (open)

- **Found by** the campaign, as seed 1201382 with `--max-controllers 16`. All figures are simulated.
- **Symptom:** links are declared with 10 ms, and three of 13 sites have 15 ms. Long after the last fault, two sites were fenced, for about 5 ms at most.
- **Cause:** one late site's offer reached its collector 0.4 ms after the collector's final offer, and followed as a raise. The three coordinators proposed
  within 3 ms, each with other offers, so no value had a majority. Round 3 decided after 146 to 165 ms, and leases under an action delay of 1 end after about 154 ms.
  The faults of that seed only move its random draws.
- **Test:** `late-offers-divide-the-coordinators` in testdata/known has five late links, four writers in each slot, and no fault or loss.

| Variant of that scenario | Failed runs of 50 s |
|---|--:|
| As it is | 17 of 40 |
| The links are declared | 0 of 15 |
| A coordinator waits `raiseTimeout` after the last offer, not only after a raise | 2 of 40 |

The last row is **not kept.** It does not end the bug, and it delays the proposals of clusters without a late link too, which have little margin before 150 ms.
A wait only after a recent slot with a raise would spare those. It was not tried.
