# N330: the last step of a restoration waited while a census lacked a site

- **Found by** the fault campaign, seed 87001449. All runs are simulated.
- **Symptom:** under `restore_only_on_release` with steps, an order of 0 kW was decided in slot 78. The output stayed at 776,719 kW for two more slots, although the floor of 690,587 kW was within one step.
- **Cause:** the wait that [N106](n106-last-step-waits-for-a-census.md) kept. Site 0 had restarted in slot 73, and had not verified its record yet.
  The checker is right: the floor protects the holds of an unstated site, and no other step waits for it. The wait only kept the authorization from ending at an obsolete demand ([N36](n36-dropped-rise-cancels-release.md)).
- **Fix:** the rule of N106 now applies whenever the cluster is armed and has a current certificate. The step is on time and stops at the floor. The authorization lasts until the wait would have ended:
  until a census shows or lowers the demand, or for `censusTimeoutSlots`. The checker is unchanged.
- **Cost,** by argument: as in N106, a short step to an obsolete demand can add one interval.
- **Left, as before:** without a current certificate, the step waits.
- **Tests:** `TestLastStepIsTimelyWhileACensusLacksTheHolder`; `last-step-waits-for-a-restarted-site.yaml` in testdata/campaign.
- **Comparison:** a patched campaign gave each of 1,200 runs this policy, and an order of 0 kW every 7 to 40 slots. The same 6 runs fail with and without the fix.
  **They were not traced:** the checker reports too little load in 4 and too much in 1, and a site is disarmed for 83 ms in 1.
