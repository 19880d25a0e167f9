# Backlogs and skipped slots

All figures are simulated.

## The problem

Round 1 of a slot needs the previous decision, so the slots form a chain, and each link of it must take less than 250 ms. On 64 kbit/s it takes about 195 ms.
Traces of the clusters that never recovered showed links that were two thirds idle. They were not full: the chain was too slow.

Any outage left a backlog, and the backlog slowed the chain to about 290 ms. It grew until a stall dropped it. That broke every run of listings, so all
controllers were fenced for the action delay. By then the next backlog had formed. Seed 5009488 was fenced for about 20 of every 75 slots.

## What slowed the chain

| Cause | Fix |
|---|---|
| Every controller pulled each decision on schedule, seconds before it existed, and fetched it too | Under tight budgets, a pull follows the previous decision, and only slots before a decided one are fetched |
| Queues made controllers time out, so nearly every slot had a new roster | Timeouts grow with the raised action delay, by up to 500 ms |
| A head sent a long roster to the next coordinators after all its decisions | Behind the schedule it goes first |

These three were measured together. They took seed 11001141 from 43% of valid outputs to 85%, and 5009488 and 1897 passed.

## When the chain is too slow anyway

Long values, a delay between zones or small budgets can keep it above 250 ms. Then some slots must go without rounds.

| Option | Outcome |
|---|---|
| One instance decides several slots | Not built. A gather of a later slot could contradict a minority's vote for the batch |
| Propose a slot before the previous one is decided | Not built. A gather could choose that proposal after its predecessor has lost |
| Hashes instead of values in votes | Not built. It helps only long values, and the proposals stay as long |
| **Let leases outlast the dropped slots** | Built |

A lease needs an unbroken run of listings, because a missing slot could anchor a certificate that counts its holder out. Only a timely slot can.
An acceptor that votes in a gathered ballot now reports for how many slots before it holds no vote. Any later vote in those is late.
If a quorum reports a slot, it can never be timely, and the decision says so. Leases and valid outputs then do without it.

An acceptor reports only slots above its floor and within its term, so no disk enters the argument. Nothing is stored. At most L-1 slots are reported, which is none on the reference link.

The action delay must outlast the stall and its gather. So it rises by three slots for each slot of backlog beyond the first, from three on, and only a third of the rise postpones the stall.

| Share of valid outputs | Without | With |
|---|--:|--:|
| 11003565: 64 kbit/s, and 80 ms between zones | 36% | 87% |
| 32 blocks and unblocks on 96 kbit/s | 80% | 94% |
| 11006223: 64 kbit/s with 56 bytes of overhead, which `init` would refuse | Never starts | Passes |

Four further changes were each run on the same 19 overloaded scenarios. Differences of 3 points are noise.

| Change | Valid outputs |
|---|--:|
| None | 83.2% |
| The backoff ignores the added action delay (chosen, because a ring of 14 links rose from 58% to 99.9%) | 85.9% |
| The same, without longer rounds | 85.0% |
| No prepared ballot in the two slots before a stall | 82.9% |
| A ninth of the added delay postpones the stall | 82.4% |

**Cost:** a skipped slot closes as `refused`, so a proposal for that slot alone is not served. After a backlog of three slots, requests act up to 3.75 s later, and the delay falls by one slot every 4 s.

**Tests:** `TestSkippedSlotNeverBecomesTimely`, `TestNoLeaseAcrossSkippedSlotsOverlapsACertificateThatCountsItsHolderOut`, `TestLeaseOutlastsSkippedSlotsButNotUnknownOnes`, and the
scenario `pulls-of-undecided-slots`. `spec/skipped.pml` checks the reports under restarts with any disk, and `spec/leases.pml` the leases.
That model first failed: it let a certificate rest on an unlisting in a late slot. The code has never allowed that, and now must not.
