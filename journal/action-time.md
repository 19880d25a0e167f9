# The action time in milliseconds

Outputs changed L whole slots after the cut-off. With 1,000 controllers, the schedule needed 230, 337 and 569 ms on links of
5, 10 and 20 ms, and outputs changed after 250, 500 and 750. `national` needed 755 ms and took 1,000. Figures are simulated unless stated.

## Options

| Option | Result |
|---|---|
| Move everything to the new time: due time, verdict deadlines and leases | Built and rejected. Its model and its leases are in a066435a and the commit before |
| Let each certifier state the instant, from its own send time | Not built. Three certifiers would state three instants, and each head issues the first that it gets |
| **Keep everything on the boundary, and add one earlier instant** | Chosen |
| Also let a late certificate act early in the next verdict | Not built; see below |

### Why not move everything

It was the smaller change, and Spin found it safe. But a lease must end before the next slot is due, so it shortens every lease:

- A site with undeclared outages of 170 ms, in a cluster of nine, was disarmed for 199 ms that the recovery check does not excuse, and for none before.
  A floor of 150 ms plus the lease margin left 73 ms. That cost falls on quiet slots, which gain nothing.
- A timeout takes 300 ms, so its certificate misses the next verdict too, unless the action time is at least the timeout's
  time less one slot. That made it 247 ms on the reference link, where 230 was enough.
- In one run of `metro-core`, the slowest shed went from 1,000 to 1,500 ms, and its validity from 0.9997 to 0.9947.

## The design

The roster's ID states an advance of up to 249 ms. A certifier flags the slot's own certificate if the slot changes the output and there is
time to deliver and repair the verdict. Any other certificate acts at a boundary, as before. Four things were not obvious.

- **`valid_until`.** A controller could state validity up to the boundary, then learn a decision that acts before it. `action_time.pml` has both rules against that.
- **A miss cost validity.** Nobody can tell a late certificate from a lost early one, so all were invalid from the action time to the boundary, and all pulled.
  Validity fell from 0.975 to 0.967 in `zone`, and from 0.951 to 0.935 in `zone-lte`. With a postponement from all three certifiers, four runs of 64 slots differed from those without an advance by -0.0003 to +0.015.
- **The postponement competes for the heads' budget.** After a zone's crash it pushed the verdict into the next slot, and outputs differed for 22 ms. It is now sent only from spare budget.
- **The repair overlaps the next slot.** A coordinator's pull waited 26 ms behind its own proposals, and its output changed 19 ms late. Controllers with a role now subscribe first.

The restoration timers count whole slots from the boundary after a change. A fall that acts within its own slot would have
ended a minimum hold early, so it waits one more slot.

The ID takes two more bytes in each message that carries a whole value.

## What it gains and costs by itself

200 controllers, 1,200 slots, a change about every third slot, four crashes every 40 slots. One seed, with the advance off and on.

| Links | Shed p50, ms | Slowest, ms | Valid | Outputs differ, ms |
|---|---|---|---|---|
| 5 ms | 250, 209 | 500, 500 | 0.9901, 0.9900 | 30.3, 30.3 |
| 12 ms | 500, 319 | 750, 750 | 0.9908, 0.9892 | 26.9, 26.9 |
| 20 ms | 500, 456 | 750, 750 | 0.9924, 0.9921 | 26.9, 26.9 |
| 10 ms, 1% loss | 500, 364 | 750, 750 | 0.9917, 0.9906 | 26.9, 26.9 |
| 20 ms, a third on LTE | 750, 650 | 1,000, 1,000 | 0.9936, 0.9942 | 23.8, 24.0 |

The differences are clock offsets: none lasts over 0.1 ms. Validity still falls a little. A postponement needs all three certifiers and the head alive, and the decision before the action time.

| Slowest shed, ms | Before | This change alone | With the shorter decision and acknowledgements |
|---|---|---|---|
| `shed-5ms` | 250 | 231 | 198 |
| `shed-10ms` | 500 | 338 | 260 |
| `shed-20ms` | 750 | 570 | 422 |
| `national`, p50 and slowest | 1,000 and 1,000 | Not measured | 432 and 750 |

In the reference storm a quarter of the changes are late, so the advance ends after six of them, and the storm acts at 250 ms as before.

Where a change misses the action time, validity is lower than without an advance. Seeds 41 and 42; 64 slots, or 120 for the last two:

| Valid | Off | On |
|---|---|---|
| `step` | 1.000, 1.000 | 0.998, 0.999 |
| `zone` | 0.970, 0.970 | 0.966, 0.952 |
| `zone-lte` | 0.955, 0.955 | 0.951, 0.953 |
| `combined` | 0.864, 0.849 | 0.830, 0.846 |
| `cellular` | 0.966, 0.825 | 0.964, 0.806 |
| `tiered` | 0.726, 0.734 | 0.726, 0.734 |

Outputs differed no longer in any of these runs. `step` can miss the action time, which has no room for the collection when every site offers.
The postponement now also shares the verdict's datagrams, which needs no budget. `zone` then loses 0.001 in each of three seeds of 52 slots. The other rows were not measured again.

`national` takes 750 ms at most with seeds 2, 3 and 41, but 1,000 ms with seed 1, where it takes 750 without an advance. In slot 200 the polls start 13 ms later,
so the timeouts miss the next verdict. Omitting the certifiers' postponement changed nothing; why the polls are later is not known.

The one real run had 200 processes on four cores, without faults. The advance ended by itself after six misses. Validity was 0.998 instead of 1, and outputs never differed.

## Keeping the advance

Six late changes ended the advance, however many were on time. It now falls only if they are over a quarter, and first by half, unless crashes caused them.

It stays off in the reference storm. There about 45% of the changes are late, because each crash or pause delays two slots. With a threshold of one half,
the median action was 220 ms instead of 250, but postponements and pulls raised the traffic to 6,317 datagrams, above the limit of 6,000.
A site could infer the second postponement from the first, but that needs a veto in its acknowledgement, and would save only half.

The early verdict's time counted the certifier's burst to the heads twice. Certificates now have 4 to 5 ms more, at the same action time.

## Next steps

- **An earlier instant after a crash.** The timeout is known about 420 ms after the cut-off on the reference link, and the next slot's early
  verdict closes at about 380. So with the default `pause_allowance_ms`, that instant is useless. A third instant needs a verdict whose loss every controller can detect.
  By the schedule it would gain about 15 ms on the reference link, and 100 ms on links of 16 ms.
- **An advance above 249 ms.** Where leases need a longer L than verdicts do, the action time is L-1 slots and 1 ms. The ID has room; the wire format and both checkers assume less than a slot.
- **A postponement that tolerates a dead certifier.** An early certificate would then need two certifiers.
