# N106: the last step of a restoration is late without a fault

- **Found by:** the fault campaign with permanent kills, seed 58000516. The reduced run has one order and no fault.
- **Symptom:** under `restore_only_on_release` with steps, and with requests that keep changing, the step that reaches the demand comes 1 to 3 slots after the checker's bound. The action delay was 4. The scenario fails with 19 of 31 seeds.
- **Cause:** since [N36](n36-dropped-rise-cancels-release.md), that step waited while no setpoint or census showed the demand. That also held in an armed cluster, for an action delay after the floor has moved. The checker does not know this wait.
  A build without the wait passes all 31 seeds.
- **Fix:** while the cluster is armed and the newest census lacks no site that could keep the floor, the step is on time. The release then lasts until the wait would have ended,
  so the steps continue if a census lowers the demand. In every other case the step still waits. The checker is unchanged, and all 31 seeds pass (simulated).
- **Rejected:** the step without the longer release. In the test it left 350 kW shed for a hold that had ended. Teaching the checker the wait would have fixed nothing.
- **Tests:** `TestLastStepIsTimelyAndEndsTheAuthorizationOnlyAtACurrentDemand`; `last-step-waits-for-a-census.yaml` in testdata/campaign.
- **Cost,** by argument: a short step to an obsolete demand can add one interval to the restoration. If a hold that no setpoint shows ends after the step,
  and before any census that the coordinators get, the restoration continues. It did before, but without stopping at that hold's value.
- **Left, as before:** a census is an action delay old. One that shows a hold which has ended since still ends the release.
  [N330](n330-last-step-waits-for-an-unstated-site.md) later ended the wait for a site that the census lacks.
