# N247: emergencies overload the few good links of a narrow network (fixed)

- **Found by** reducing the campaign's seed 12001491 ([S6](s6-fenced-after-the-faults.md)) from 761 to 190 controllers, and removing all its faults. All runs here are simulated.
- **Symptom:** eight of nine links have 64 kbit/s, and the rest 256 kbit/s with a budget of 64. Half of the sites write in each emergency. With 19 random links at an undeclared 64 kbit/s,
  7 of 9 seeds end with 2 to 39 sites fenced. With every link as declared, 1 of 3 does, and its outputs are 82% valid. `init` accepts that network.
- **Cause:** the schedule just fits an action delay of 2. One failed round makes marks late, and healthy sites time out and are unlisted. Each new roster adds rosters, pulls and polls: the pulls rise from 10 to 240 per slot, and the good links drop datagrams.
  The action delay rises only after 12 late marks, and a backlog has formed by then. In seed 3 that takes 25 slots.
- **Test:** `TestKnownIssueFewGoodLinksAreOverloaded` expects one of ten seeds to fail. It has 130 slots, with which about a third of the seeds fail.

## Attempts

All rules apply under tight budgets only.

| Rule | 130 slots: failed of 8 | 230 slots: failed of 12 | Valid outputs in those |
|---|--:|--:|--:|
| None | 6 | 8 | 86% |
| Pulls wait for a quarter of the added action delay | 4 | | |
| While marks are late, only every fourth draft unlists | 4 | | |
| A: 5 late marks raise the action delay | 3 | | |
| B: timeouts of acknowledgements are always 250 ms longer | 2 | | |
| A, and longer rounds from backoff level 2 | | 7 | 93% |
| A, B and those longer rounds | | 1 | 97% |
| A, [N275](n275-later-rounds-sustain-an-overload.md), and B only after 3 late marks in 8 slots | | 8 | 92% |

The best combination slows every cluster on small budgets that has ordinary crashes. With 60 controllers on a budget of 48, the median time until a change acts rose from 250 to 440 ms, as a mean of 12 seeds, and valid outputs fell from 99.5% to 99.2%.
It was not kept. Applying it only under overload lost the gain.

## The fix

This network gets a [minimum stride](../stride.md), and 40 of 40 seeds recover. The test is `few-good-links-need-a-stride.yaml`.
