# N49 and N50: wrong outputs in two simulated runs

A model developer found both in campaigns on new seeds, while comparing the [stall rules](stall-rules.md) with bdbd3e2. Both are open.

| ID | Scenario | Symptom | Failing seeds at bdbd3e2 | With the stall rules |
|---|---|---|---|---|
| N49 | 7100196 | Valid outputs differ for about 6 ms after repeated clock steps of 51 ms | 20 of 80 | 23 of 80 |
| N50 | 7200278 | Too little load is shed | 2 of 30 | 6 of 30 |

Scenario 7200213, with many steps of 5 ms, once had valid outputs that differed for 23 ms. It passes since the draws moved. `TestKnownIssueScenariosFail` runs the other two.
