# T2: a link is sent more than its budget without a fault (partly fixed)

- **Found by** the fault campaign, in five listed runs with budgets of 32. All figures are simulated.
- **Symptom:** a controller is sent a few datagrams more than its budget, and its link drops them.
- **Main cause:** round 1 can wait for offers until `CollectLimit`, for example when a standing request ends. Pulls were due by the typical schedule, so every controller pulled, and in a small cluster from the same few peers.
- **Fix:** under tight budgets, the first pull allows for `CollectLimit`. The fixes of [T1](bug-t1-slots-exceed-the-round-bound.md) remove third rounds that had no fault either.
- **Result:** of 300 new fault-free runs with 4 to 40 controllers and mostly budgets of 32 or 48, 10 exceeded a budget before and 2 after.
  The network "a gather fills the budget" failed in 1 of 80 seeds before and in none after, which is too few to show a gain.
- **Test:** `TestPullOnATightBudgetAllowsForTheLongestCollection`.
- **Cost:** with budgets below 64, a lost decision is repaired later by `CollectLimit` minus `Collect`.

| Tried without gain | Failed runs of 300 |
|---|---|
| Peers are drawn in proportion to their spare budget, or to its square | 7 to 8 |
| Backup offers are spread over all other groups | 2 to 2 |

## What remains

- A head can get more offers than `getHeadLoad` allows for: `offers-exceed-a-heads-budget` in testdata/known.
- After a proposal at `CollectLimit`, a head gets five more reports just before the decision. They are probably promises of acceptors that were not addressed: run 5005825 with seed 5005827.
- Where every slot gathers, the roles of three slots can overlap on one link. Fetches of history after a restart add to that.
