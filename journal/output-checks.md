# Checking outputs

## Problem

The checker compared the slots from which valid outputs came: a slot's setpoint had to be valid nowhere once a later,
different one was valid anywhere. With setpoints of 100, 200 and 100 kW, a controller became valid on its held 100, applied
200 late and stayed valid. Its claim named the third slot, so nothing was reported. No generated workload returned to an
earlier value either. Since then the output has also stopped being the setpoint, and the applied slot can lag by several slots.

## Valid outputs

| Option | Result |
|---|---|
| Recompute which slot is due, and compare each valid output with it | Needs the agreed action delay and the engine's rule. A mistake in the rule would be in both. Not built |
| Sweep over all controllers' changes in time order | Exact, but the tolerance differs by controller, so each change needs a search. Not built |
| Trim each controller's valid intervals by its own clock error at both boundaries, and report any overlap of two values | Chosen. It needs no slot numbers. An interval inside another of the same value is dropped, so a slot keeps a handful |

The new rule is stricter. The old one allowed an overlap of twice the error anywhere in a slot, and gave every controller
the wide error while any clock had a fault. One existing test then failed: a drift of 100,000 ppm left a controller valid
45.5 ms before a boundary, against a bound of 40.5 ms. My first guess was that only
so absurd a drift could do that, and I slowed the test's. The campaign then found the same at 7,009 ppm (seed 689: 33.5 ms against
29.1 ms). The guarantees say that a drift above 100 ppm is noticed within about 2 s of passing the bound, and the old doubled
tolerance had hidden that term. The bound of a controller with a clock fault now has it, and the test is as it was.

## Holds

Reading the holds from the decided state would share the engine's decoder and its mistakes. The checker instead records
what the clients asked for, and keeps a lower bound: a hold exists once its proposal was the setpoint of an applied slot, and
ends in the first slot in which any later request at that controller, or a release, can act. It checks a slot 128 slots
later, in slot order, when it is known whether anyone applied it.

A first version let a withdrawal lower the output in a refused slot. The policy never does, so the floor of a refused slot now
ends only with a release.

Not covered: a hold that stays too long (the table merges upward by design), long holds with `confirmation_count` above 1,
and the steps of a restoration policy. The policy's own tests cover those.

## Counts

A total names its uncounted controllers, so the checker keeps each sender's datagrams and bytes: 8 bytes per controller and
slot in the window. A controller that is healthy in slot s and dies early in s+1 has not sent its count of s, and no protocol
can recover it. `counted_fraction` follows the definition and misses that slot. `counted_survivors_fraction` excuses it,
as marks do.

## A wrong check

The first version also required that a current output come from one of the last 32 slots. The campaign refuted it: with
t = 0 and one controller cut off for 8.6 s, nothing is certified, and the first certificate afterwards arms the others before
their next boundary. They hold every decision since, all with the same output, so they are rightly valid on a slot that is 35 slots
old. The check now compares the value with the output of the slot that is 32 slots old.

The clock error first used only a controller's own real link. In seed 1230 four of five controllers fell back to 50 ms, and the fifth
could not detect a step of 121 ms although its own link was fast. The bound now includes the median acceptor's real link.

## The rules in detail

These checks belong to promise 1:

- All decisions of a slot that have an output have the same. An applied, current or read output is that of the slot that it names. A controller applies only a decision that has an output there, and never an older slot after a newer one.
- A current output was applied by the present process, from one of the last 32 slots or with the output of the 32nd last. A valid output is armed. An armed output was not replaced by others more than 5 slots ago.
- Two valid outputs are equal, except within their clock errors of a slot boundary. The boundaries move with a clock step that a majority of the acceptors have in common.

A controller's **clock error** is 5 ms, plus the clock tolerance, plus:

| Its clock | Further error |
|---|---|
| Has had no fault for 2 s, or has stepped with the majority | Half of `simulator.clock_offset_ms` |
| Has stepped while its process ran | That, plus 25 ms and 100 ppm of the time since the step, on any link |
| Drifts by more than 100 ppm, or stepped before its process started | What a round trip cannot reveal: 20 ms plus the round trip of the slowest among its real link, its declared link, the acceptors' declared links and the median acceptor's real link, 36 ms on the reference link. A real link includes its delay to other zones. 2 s of its own drift add to it |

A drift above 100 ppm is outside the [assumptions](../docs/guarantees.md#clocks). All of it is accepted while no majority of acceptors with true clocks is free of pauses and link faults.
Such a clock's lease or mark may also overlap another's by one datagram's delay, plus the drift since the lease was renewed.
