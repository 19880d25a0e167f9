# N1080: with three of seven sites down, a slot takes t+2 rounds (open)

- **Found by** `gridpact campaign --feeders`, seed 700178, at `f6856751`. All runs are simulated. The feeders play no part. That seed passes on later commits, but no change has addressed its cause.
- **Symptom:** with n = 7 and f = t = 3, a slot is decided in round 5, after 1.7 s. That is f+2, but above the t+1 that the checker requires from t = 3 on. The [guarantees](../../docs/guarantees.md#rounds) exempt n < 3f. No slot is split.

| Round | Trace |
|---|---|
| 1 and 3 | Two of the three coordinators are down, and a decision needs two equal proposals |
| 2 | Only one survivor has the previous decision, which changes the roster. It has sent that to a dead site, and the others get it 0.8 s later. So it reports to other coordinators than the rest of a bare quorum, and no coordinator proposes |
| 4 and 5 | All coordinators run; they propose and decide |

- **Rate:** 8 of 60 seeds of the reduced scenario, whose rounds were not traced. Another 8 have other failures of the round bound, as in [T1](t1-slots-exceed-the-round-bound.md).
- **Not attempted:** a small committee sends a decision to every reporter only if it is late. Doing so for every decision that unlists a site would probably save round 2 here. A bound of t+1 for all runs needs another rotation of the coordinators.
- **Expected failure:** `three-of-seven-crash` in testdata/known.
