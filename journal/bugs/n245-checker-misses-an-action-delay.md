# N245: the checker misses a raised action delay (open)

- **Found by** the campaign, seed 77000212, on a working build between 073a5bd and 407c6cc. Both of those pass that seed. On 407c6cc, 6 of seeds 1 to 1,000 fail; 113 and 215 were traced to this cause.
- **Symptom:** "too much load is shed" for 1 to 5 slots, at the end of an outage. **The output is correct.**
- **Cause:** the bounds learn the action delay L only from applied slots. In the outage the rosters raise L to 15, and they return to 1 before any slot has been applied with it.
  So `getActionDelay` stays at 1, and the floor must follow within 9 marked slots, not 51. In seed 113 the floor falls in slot 167, which is the due slot of slot 154, at L = 13.
- **Seed 87000586** shows that the delay need not fall again. The last applied slot had L = 12, and the floor fell in slot 144, the next applied one, at L = 15. A checker that assumes 15 passes the seed.
- **Attempt, failed:** assume the longest action delay once nothing has been applied for 16 slots. The false alarms of seeds 1 to 600 fell from 4 to none,
  but the checker then accepted W1, an ended request that is shed after an outage (`TestRequestThatEndedLongAgoMustNotBeApplied`). A false alarm is the smaller error.
- **Not attempted:** recording each decided slot's action delay, which needs a new format of the history.
- **Test:** `campaign-77000212.yaml` is expected to fail.
