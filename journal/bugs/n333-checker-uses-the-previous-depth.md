# N333: the checker limited a late mark to the previous depth

- **Found by** the fault campaign, seed 87005109. All runs are simulated.
- **Symptom:** "marked depth 3 and counted out 0 controllers, expected at most depth 2". **The marks are true.**
- **Cause:** a change raised `depth` from 2 to 3 in slot 127, just after an outage. In slot 132, a late certificate with an anchor of the previous epoch marked earlier slots to depth 3.
  A controller limits a mark by the depth that is in force, and the checker did by that of the anchor's epoch.
- **Fix:** the checker also allows the depth of a later epoch, once the marking controller itself has reported that epoch as in force. It compares such a mark with the others' levels like any other.
  The members and `max_excluded` are still those of the anchor's epoch.
- **Not traced:** why that certificate was so late.
- **Tests:** `late-certificate-after-a-higher-depth.yaml` in testdata/campaign. `TestMarkOfAnEarlierEpochMayHaveTheDepthInForce` accepts such a mark, and rejects it above both depths,
  before the change, while the change is in force only at others, and if a controller lacks the level below.
