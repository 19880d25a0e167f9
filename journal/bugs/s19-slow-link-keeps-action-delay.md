# S19: a dead or repaired slow link keeps the action delay high

**Found by** a model tester of the knowledge layer.

| How it showed | Cause | Fix |
|---|---|---|
| A site whose link had slowed down crashed, and every request took 1,160 ms from then on | Only the site itself could end its entry | A draft drops the slowdown of a controller that has been unlisted for 16 slots and is silent. One that runs repeats its entry once in 16 slots, so the action delay does not alternate |
| A repaired link stayed recorded as slow for 74 to 92 s | A weak leaf has almost no round trips | It pulls a decision when it has had none for 5 slots, and in every slot once one shows a recovery |

**Measured** on real processes: a request takes about 400 ms again in both cases.

**Cost:** up to 2 datagrams in 5 slots for each slow link.

**Tests:** `TestActionDelayFallsAfterTheSiteOfASlowLinkHasCrashed`, `TestSlowLinkWithoutRoundTripsRequestsThem`; two scripts in `repro/links/`.
