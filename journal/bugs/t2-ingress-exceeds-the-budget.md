# T2: a link is sent more than its budget without a fault (partly fixed)

- **Found by** the fault campaign, in five listed runs with budgets of 32. All figures are simulated.
- **Symptom:** a controller is sent a few datagrams more than its budget, and its link drops them.
- **Main cause:** round 1 can wait for offers until `CollectLimit`, for example when a standing request ends. Pulls were due by the typical schedule, so every controller pulled, and in a small cluster from the same few peers.
- **Fix:** under tight budgets, the first pull allows for `CollectLimit`. The fixes of [T1](t1-slots-exceed-the-round-bound.md) remove third rounds that had no fault either.
- **Result:** of 300 new fault-free runs with 4 to 40 controllers and mostly budgets of 32 or 48, 10 exceeded a budget before and 2 after.
  The network "a gather fills the budget" failed in 1 of 80 seeds before and in none after, which is too few to show a gain.
- **Second cause:** after such a late proposal, the acceptors that it had not addressed promised round 2 just before the decision. Under tight budgets they now wait until that is overdue.
  Run 5005825 then failed in 1 of 24 seeds instead of 6, and T1's 500 crash runs in 23 instead of 24.
- **Tests:** `TestPullOnATightBudgetAllowsForTheLongestCollection`, and the scenario `reports-after-a-long-collection`.
- **Cost:** with budgets below 64, a lost decision is repaired later by `CollectLimit` minus `Collect`.

| Tried without gain | Failed runs of 300 |
|---|---|
| Peers are drawn in proportion to their spare budget, or to its square | 7 to 8 |
| Backup offers are spread over all other groups | 2 to 2 |

## What remains

- A head can get more offers than `getHeadLoad` allows for: `offers-exceed-a-heads-budget` in testdata/known.
  With two zones and 130 slots, that scenario failed in 6 of 40 seeds before 795ba0f1a, and in none from there on. That commit
  only spreads the committee, and so moves the roles. With three zones, it fails in 6 of 40 seeds again, and in 18 of 40 with the 400 slots that it has now.
- Where every slot gathers, the roles of three slots can overlap on one link. Fetches of history after a restart add to that.
- Of the five listed runs, 9405151 and 9600819 still fail, by 4 datagrams and by 1.

| Further attempt, simulated on 24 seeds | Trace | Runs over budget, before and after |
|---|---|---|
| The load of a previous head allows for 6 more datagrams | In `offers-exceed-a-heads-budget`, the overloaded link was that of a head, acceptor and certifier, which had been sent 18 offers in the slot before | 2 and 2 |
| Under tight budgets and a backoff, one coordinator passes a roster on instead of two (T4) | After the outage of `TestKnownIssueBacklogExceedsTheIngressBudget`, the open slots gather together, and rosters are up to 22% of the datagrams | 21 and 22, counting the whole run |
