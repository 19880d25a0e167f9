# N160: survivors with slow disks stayed fenced for good, after at most t crashes

**Found by** a model that traced [S16](s16-mass-outage-not-counted-out.md).

**How it showed (simulated):** of 7 controllers with t=3 and default settings, 4 take 30 ms for a sync, and the other 3 crash. On 8 of 15 seeds, nobody was unlisted and no output changed again.
With 21 controllers and t=10, 9 of 15 seeds failed.

**Cause:** a weak controller is no certifier while the roster lists enough others, and only a certifier can unlist those. The committee takes the roles from a ring that has failed,
but that rule exempted every ring that includes the listed acceptors. It assumed that the rotation reaches them, which it does not if they are weak. In a long ring, it does so too seldom.

**Fix:** the exemption is gone.

**Measured (simulated):** both cases recover on 15 of 15 seeds, a median of 5 s and at most 10 s after the crash.

**Cost:** see S16.

**Test:** `TestWeakSurvivorsReturnToServiceInEveryPhaseOfTheRing`.
