# N106: the last step of a restoration is late without a fault (open)

- **Found by:** the fault campaign with permanent kills, seed 58000516. The reduced run has one order and no fault.
- **Symptom:** under `restore_only_on_release` with steps, and with requests that keep changing, the step that reaches the demand comes 1 to 3 slots after the checker's bound. The action delay was 4. The scenario fails with 19 of 31 seeds.
- **Cause:** since [N36](bug-n36-dropped-rise-cancels-release.md), that step waits while no setpoint or census shows the demand. That also holds in an armed cluster, for an action delay after the floor has moved. The checker does not know this wait.
  A build without the wait passes all 31 seeds.
- **Why the wait stays:** the step would end the release at a demand that has already fallen, and the remaining load would need another release.
- **Not attempted:** the same rule in the checker, which sees no census.
- **Test:** `campaign-58000516.yaml` in testdata/known.
