# The safety argument for clocks

A model developer wrote this argument and checked the code against it. It is not machine-checked.

## Assumptions and terms

A majority of the acceptors has true clocks. The **committee's time** is the median of all their clocks, so it lies among the true ones.

| Term | Size | Where the code allows for it |
|---|---|---|
| Delay of a sample, in each direction | Any | `Measure` takes the whole round trip, and assumes no symmetry |
| Second round trip, outside the committee | Any | The same, on the acceptor's whole frame |
| Time for which an acceptor holds a probe | 100 ppm of it | The frame dates from the probe's sending |
| Rounding on the wire | 2 µs, and 1 ms of each inset | Added to the frame, and to the tolerance |
| Oscillator | 100 ppm, so 9 ms in a frame's 90 s | `GetInterval` |
| Movement of the committee's time between two frames | 4 ms | `SkewAllowance`, at both ends of a lease |
| Difference between two committees | Measured, or else the bound | `coverTerms` |
| Tolerance | 12 ms | `Contests`, `hasStepped` |
| Step back across a boundary | 4 ms | `IsSlotAhead` |

A wrong clock that steps can move the median from one true clock to another. So the 4 ms also limit how far the true clocks may differ while that happens.

## No mark is early

1. An interval that contains the clocks of a majority of **distinct** acceptors contains their median. So each frame contains the committee's time, whatever the own wall clock reads.
2. The lease frame contains the frame. Any two lease frames that are less than a lease apart contain the time of one [committee](bugs/d14-clocks-of-two-committees.md).
3. A lease ends when the upper end of its holder's frame is 4 ms before the lease's end. That instant is stored on the monotonic clock, and compared at each read.
4. A certificate is used only while the lower end of the marker's frame has passed that end, and the upper one has not reached the expiry. A later lease starts 4 ms after the lower end has passed the expiry.

## Valid outputs are equal

By the lease rules, two outputs that are valid in the same slot are equal. A controller takes the slot from its wall clock. So they differ only between the instants
at which the two clocks cross a boundary. A verified clock's error is at most the least of these:

| Limit | Reason | Reference link |
|---|---|---|
| The roster's bound | The clock is that close to both ends of the frame, drift included | 38 ms |
| 13 ms, the real delays in one direction of up to two round trips, and twice the drift since | A majority's samples do not exclude it, and one of those is of a true clock | About 25 ms with a new frame |
| Its error at the start, 16 ms, and 144 ppm of the time since | Steps add up against a reference. A former reference counts until a frame excludes it | 16 ms after a true start |

## What the check found

| Step | Violation |
|---|---|
| Distinct acceptors | An acceptor [sampled itself twice](bugs/acceptor-counts-its-clock-twice.md) |
| One committee | [D14](bugs/d14-clocks-of-two-committees.md) |
| The second limit | It did not exist: [N49](bugs/n49-clock-offset-widens-its-own-bound.md) |
| The third limit | [Small steps](bugs/small-clock-steps-stay-unfenced.md) moved the reference, and [asymmetry](bugs/s15-asymmetric-link-fences-site.md) replaced it |

`TestVerifiedClocksAreWithinTheToleranceAndTheRealDelays` checks step 1 and the second limit on connected synchronizers. It fails on 12 of 40 seeds without the insets.
`TestClockFaultsOfAMinoritySplitNoOutputAndMakeNoMarkEarly` runs whole simulated clusters under the checker. Both take `-clock-seeds`.

## Where the checker asks for more

Three of 3,500 generated runs met these limits, but not the checker's. The checker is unchanged, and the generator avoids these cases.

- A process started 48 ms ahead while all its datagrams were delayed by up to 120 ms. No round trip could show the offset, and the roster widened the bound. The checker does not count reordering as delay.
- A process started 20 ms ahead on an asymmetric link, was corrected, and later crept to 37 ms. That is within 16 ms, plus drift, of its start. The checker had forgotten the wrong start.
- Two of five acceptors were 57 ms ahead, one since its start, and a slow link hid that from a third. The checker allows for one wrong acceptor only.

## A lead that stays open

A model tester once saw event streams with two valid outputs that differed for 11 ms after a boundary, on a busy host. The events were not kept, and 600 slots of 12 real processes with the same jitter did not repeat it.
One possible cause, a preempted reading of the clocks, [is fixed](bugs/sp14-preempted-clock-reading.md). Whether it caused that run is unknown.
