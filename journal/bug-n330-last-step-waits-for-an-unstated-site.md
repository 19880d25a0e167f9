# N330: the last step of a restoration waits while a census lacks a site (open)

- **Found by** the fault campaign, seed 87001449. Its scenario passes with 20 other seeds. All runs are simulated.
- **Symptom:** under `restore_only_on_release` with steps, an order of 0 kW was decided in slot 78. The output stayed at 776,719 kW for two more slots, although the floor of 690,587 kW was within one step.
- **Cause:** the wait that [N106](bug-n106-last-step-waits-for-a-census.md) kept. The step that reaches the demand ends the authorization, so it waits while that demand can be obsolete and the census lacks a site.
  Site 0 had restarted in slot 73, and had not verified its record yet. A build without the wait passes the seed. The checker does not allow for the wait.
- **Effect:** at most one step of load stays shed meanwhile. By the code, a cluster that has certificates waits for at most `censusTimeoutSlots`, 4.5 s.
- **No fix was attempted.** Without the wait, the authorization can end at a demand that no longer exists ([N36](bug-n36-dropped-rise-cancels-release.md)).
- **Not traced:** the longest wait in a run.
- **Test:** `campaign-87001449.yaml` is expected to fail.
