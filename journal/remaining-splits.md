# Three cases in which outputs still differ (N521 to N523)

All figures are simulated. They date from before any fix.

## N523: a fast drift stays within a dependent's clock bound

In campaign seed 11319, two valid outputs differed for 8 ms more than the checker allows. One of its 13 faults suffices: four of 12 clocks on
64 kbit/s drift by -10,723 ppm for 7.7 s, which is 83 ms. The guarantees assume 100 ppm.

| Failing seeds of 200 | 1fb2fd03 | 384e1ef7 |
|---|--:|--:|
| Only the drift | 23 | 16 |
| All 13 faults | 25 | 21 |

The sites apply the same slots. The drifting one changes up to 82 ms after the boundary, and the checker allows 73.4 ms.
The trace of controller 7, a dependent, in seed 64:

- Timestamps expose the drift after about 3 s, and the controller then probes once per second.
- The new frames are [-14, 78], [-5, 101], [8, 98] and [-3, 81] ms from its clock. None refutes the clock, because the tolerance is 12 ms.
- **Its bound is 102 ms,** because the acceptors' links are narrow too. So the last of these frames still verifies the clock.

The engine thus keeps its own bound. `getClockError` in the checker allows for one round trip, but a dependent's frame contains two: its own and the acceptor's.
The first guess, that an old frame is kept for too long, is no explanation, because the newest frame verifies the clock too.

Options: probe a suspect clock against a majority directly, which halves the frame's width and costs probes; or delay validity around each boundary by
the offset that timestamps prove, about 60 ms here, as `Standing.Lead` does after a step. A single sender with a fast clock must not trigger the latter.

## N521: suspended states prolong a split after a mass restart

In `hundreds-write-on-narrow-links.yaml` (seed 9600619), outputs differ for 10.5 s at an action delay of 13 to 14 slots:

| Slots | State |
|---|---|
| 113 to 132 | 278 of 296 sites are killed and restart |
| 133 to 147 | Slots are decided. 266 sites show their stored 799 MW, up to 12 that had stopped earlier show 899 MW, and 9 with old disks show none |
| 148 | 262 sites are live |
| 150 | Slot 137 is marked and due. Its output, 534 MW, is below the 799 MW that sites last applied. It is suspended, so every site withholds it |
| 157 | The first marked state that is not suspended |
| 171 | Slot 157 is due, and 283 sites apply 534 MW |

No site is armed from slot 133 to 170. The split begins with the stored outputs, but its last 5.25 s come from the suspension: coordinators
end it only once a mark is due, and that decision takes another action delay.

With 9 sites, of which one stops 5 s before the others, six seeds:

| Longest difference, s | 1fb2fd03 | 384e1ef7 |
|---|---|---|
| 100 ms links | 2.5 to 4.5, median 2.75 | 3.5 to 5.5, median 3.75 |
| 5 ms links | 0.0001 | 0.0001 |

It has since been [fixed](suspension.md).

## N522: single sites lose their lease behind 400 ms

With 200 sites and the reference loss, 2 of 6 runs fail the recovery check, each naming one site. In a third run, outputs differ for 2 s.
With 50 sites, none of 12 runs fails; with 40 sites and 1% loss, 4 of 12 do.

In the one traced run, with 40 sites, the action delay is at its maximum of 31 slots, and the stride is 4. A lease's slot is usually 11 to 17 slots old,
and both sites that were fenced late in the run had one of 23 slots. That margin of 1.5 s is less than two round trips, so one failed repair probably
ends a lease. The lost datagrams were not traced. A longer action delay needs another bit in the [roster ID](long-delays.md); more copies of the decision would need none.

**That guess was wrong.** In 10 traced runs, 15 of 17 late fences were unlistings. In two of three traced cases, a site's acknowledgement and its answer to the parent's poll were lost;
in the third, the poll was late. The timeout allows 300 ms, less than a round trip, so it expired before any certifier's poll was answered.
Such a site is now unlisted only if a later round inherits the timeout and misses it too, which delays the unlisting of a crashed one by an instance.
With 40 sites, 0 of 48 runs then fail to recover, against 8 of 24. Outputs still differ for up to 2 s in 21 of 48 runs (7 of 24 before), also without a late fence. That is not traced.
With 200 sites and the reference loss, 3 of 7 runs still fail the recovery check.

Two causes were traced later:

| Cause | Fix | With 40 sites, before and after |
|---|---|---|
| A lost verdict was repaired 200 ms before its slot was due. The upper bound of the site's clock interval had passed the certificate's expiry by then, so the site acted an instance late | The repair starts earlier by the lead that the certifiers already had | Outputs differ in 12 and 0 of 48 runs |
| Catch-up fetched a late decision's record before the broadcast had repaired it. A record lacks its due time, so a change made the output invalid 4.5 s early | Catch-up waits until two round trips before the slot is due | After slot 120, some site is invalid in 21 and 0 of 21 runs |

With 200 sites and both fixes, 12 of 12 runs recover, and none has differing outputs. In 5 of them, all outputs are still invalid for 1 or 2 s in all after slot 120,
and a change acts one instance late. That is not traced. The action delay is at its maximum, so the certifiers probably lack the time for a poll.

In a later trace, a mark without loss takes 6.3 s of the action delay of 7.75 s. Each repair adds about 1 s, so an instance that needs two is late.
With one more copy of each acknowledgement on hops above 250 ms, 3 of 24 simulated runs had an invalid output after slot 120, instead of 12. That is not kept yet: it changes the timeouts
and the bytes of all such links without any fault, nothing checks the parents' budgets for it, and two of the three runs had passed before.

N523 continues in [its own entry](direct-clock-probes.md).
