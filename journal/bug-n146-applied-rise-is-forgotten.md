# N146: a rise that only failed sites applied ends without the restoration policy (open)

- **Found by:** the fault campaign, seed 13005848.
- **Symptom:** four of five sites crashed between the mark of a rise and its due slot. The fifth applied it, and then lost its disk. The request ended, and the output fell by 157,007 kW where a step of 27,783 kW was allowed.
  No request was lost, and the other sites had never shed that load. The reduced scenario fails with 20 of 20 seeds, and with 3 of 3 if the fifth site stays down for 8 s instead.
- **Cause:** the limit that [N34](bug-n34-ended-request-sheds-after-power-cut.md) names. No census shows the rise as applied, so it is dropped.
- **Rejected by argument:** counting an empty or absent site as one that has applied the rise. The others cannot tell this run from one in which that site crashed before the due slot. There, all sites would shed for a request that has ended, as in N105.
- **Test:** `applied-rise-is-forgotten.yaml` in testdata/known.
