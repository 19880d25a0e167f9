# Overload is one state machine

The rules for late slots had grown one bug at a time, in `backoff`, `schedule` and `certification`. `overload.Machine` now
holds their state, with five [named states](../docs/protocol/overload.md). All runs here are simulated.

Not everything has moved: `schedule` still decides which slots gather on tight links, and `certification` the action delay.

## The acceptors take the roles of every stall

Before, they did so in three of five slots, and replaced the roster only after four late decisions ([S16](bugs/s16-mass-outage-not-counted-out.md)).

| Attempt | Result |
|---|---|
| From the very start | After a restart of 1,000 controllers, the clock probes filled the acceptors' budgets. 0 to 968 of 970 were live within 1.5 s |
| After 16 slots that the controller has processed | A paused acceptor named other coordinators than the rest, and service came 12 s late |
| **After 4 s on the monotonic clock, or any decision** | Chosen. 10 s gave the same valid time |

**Cost:** each stall discards the slowdowns of single links, which must be discovered again.

## Older rules, removed one at a time

Each variant ran 241 scenarios that were selected as hard. Differences of two runs are noise.

| Variant | No recovery | Round bound exceeded | Valid time | Decision |
|---|--:|--:|--:|---|
| Stride and all older rules | 10 | 5 | 81.4% | |
| With the state `collapsed` | 10 | 7 | 81.7% | Added. With syncs of 400 ms, 44-62% became 57-69% |
| The same, and rounds as long as the stride | 10 | 7 | 81.7% | Not added |
| A stall gathers only in multiples of 4 | 9 | 9 | 81.2% | Not added |
| Without the two rules by which a backlog raises the action delay | 10 | 5 | 81.3% | **Removed** |
| Without the presumption of crashes in small clusters | 10 | 7 | 81.4% | **Removed.** On 600 runs with crashes, 51 exceeded the round bound with it and without |
| Without the count of irregular decisions | 10 | 5 | 81.4% | Replaced by a count of late slots without a mark. With neither, `TestWeakSurvivorsReturnToServiceInEveryPhaseOfTheRing` failed in all 30 phases |
| Without the presumption of slow links | 22 | 5 | 78.7% | Kept |
| Without the narrow timing in a stall | 12 | 7 | 81.1% | Kept |
