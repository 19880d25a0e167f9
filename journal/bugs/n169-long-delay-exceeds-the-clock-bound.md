# N169: a long undeclared delay fenced the sites outside the committee

- **Found by** a model tester, on real processes with an undeclared 160 ms on all links. One site behind 200 ms was fenced too.
- **Symptom:** once their frames from before the delay had expired, within 90 s, the sites outside the committee stayed fenced.
- **Cause:** such a site's frame is uncertain by two hops. The clock bound follows the roster, which records at most 137 ms. At 200 ms that was 404 ms against a bound of 312 ms.
- **Fix:** a delay at that limit means "at least". The clock bound then allows for 255 ms, and so does the width up to which a controller marks. On a link that is not narrow, such a delay no longer counts as a queue,
  which had left one background request per slot. The schedule and the lease margin are unchanged.

Failed runs of 4, simulated with 9 controllers:

| Rule | 160 ms | 200 ms | 225 ms | 250 ms |
|---|--:|--:|--:|--:|
| Before | 4 | 4 | Not run | 4 |
| Rosters record up to 187 ms | Not run | 0 | 4 | 4 |
| Up to 219 ms | Not run | 0 | 0 | 4 |
| Up to 255 ms. From 225 ms on, the schedule exceeds 15 slots, and all sites are fenced | 0 | 0 | 4 | 4 |
| Only a wider bound. The sites then could not mark, and were unlisted | 0 | 4 | Not run | 4 |
| **The fix**, with that of [N271](n271-backoff-starves-an-open-gap.md), in 30 runs each | Not run | 0 | 0 | 0 |

On 9 real processes at 200 ms, outputs were valid for 98.2% of 150 s, against 87.4% before.

- **Cost:** while the roster records 137 ms, which a measured 105 ms can reach, the bound is 548 ms instead of 312 ms. A clock that starts wrong is still limited to 13 ms plus the real delays ([the second limit](../clock-safety.md#valid-outputs-are-equal)).
- **Tests:** `TestClocksStayVerifiedBehindAnUndeclaredDelay`, and the scenario `undeclared-delay-exceeds-the-clock-bound`.

## N270: 300 ms on all links

All sites were fenced, in 4 of 4 simulated runs, before and after this fix, and also with rosters that record 255 ms. A roster could state an action delay of at most 15 slots.
At 250 ms, decisions already arrive about 7 slots late, and a lease must cover that, the acknowledgements and a frame that is 1 s wide. A longer action delay needs another wire format.
It is [fixed since](../long-delays.md).
