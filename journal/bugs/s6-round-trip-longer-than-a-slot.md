# S6: no timely slot where every quorum spans 160 ms

**Found by** the campaign, as seed 13005396. All runs here are simulated.

**Symptom:** every slot was decided, none was timely, and all controllers stayed fenced. The links were nearly idle, and there was no stall.

**Cause:** a gather takes two hops, and the next slot's promises must follow its votes. At 160 ms that is 330 ms per slot, so a backlog forms.
Most slots stop waiting after 750 ms. Every fourth stops after the length of round 1, which should be sooner: it then skips the slots before it, and has time to be timely.
But here round 1 took 822 ms. Each slot promised at its limit, less than a round trip after the previous one, and so made that one's votes late.
With fast coordinators and distant acceptors, round 1 took 736 ms, to the same effect.

**Fix:** every fourth slot stops waiting so early that its round 1 ends before the next slot's limit. Nothing changes while round 1 takes up to 500 ms.

Failed runs of 20. The last network has fast coordinators, and 200 ms to a quorum:

| Rule | 13005396 | All links 200 ms | Fast coordinators |
|---|--:|--:|--:|
| Before | 4 | 11 | 12 |
| A stride that the roster implies: only every second slot gathers on time, and the other follows it as a skipped slot | 1 | 11 | Not run |
| The same, and rosters record up to 160 ms | 0 | 0 | 3 |
| A limit of at most 500 ms where every slot gathers | 0 | 13 | 3 |
| The same with 250 ms | 0 | 0 | 2 |
| **Room for round 1**, run with the fix of [N168](n168-growing-gap-starves-catch-up.md) | 0 | 0 | 0 |

The stride is the part of the proposed [levels](../stall-rules.md) that applies here: fewer attempts, aligned by the slot number. It gained nothing over the shorter limit, and always gives up half of the slots.
Longer timeouts were not tried: the slots were decided in their first round.

**Cost:** none was measured. On such links some slots are skipped, as before, and the action delay is about 15 slots.

**Tests:** the scenarios `round-trip-longer-than-a-slot` and `fast-coordinators-with-a-distant-quorum`.

**Left:** with fast coordinators and 130 ms to a quorum, the outputs stayed armed, but were invalid for up to 4% of the time in 3 of 20 seeds.
The runs above ended before their first clock frames expired, which hid [N169](n169-long-delay-exceeds-the-clock-bound.md).
