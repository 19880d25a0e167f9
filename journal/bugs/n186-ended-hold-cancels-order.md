# N186: a hold that had just ended cancelled an order

- **Found by:** a model tester of the core. bdbd3e2 has it too.
- **Symptom:** under `restore_only_on_release`, a hold of 80,000 kW was blocked or withdrawn. Within the action delay, an order of 10,000 kW got 200, and the output stayed.
- **Cause:** the floor still awaited its census. So the output equalled the demand in the order's slot, which ended the authorization.
- **Fix:** while only the floor keeps the output up, the authorization and the order last until the census of the order's slot, and then while each census shows less than the floor.
- **Wrong guess:** the first draft let the rule of [N106](n106-last-step-waits-for-a-census.md) continue that wait through an outage, so a hold that ended long after the order was restored too. That rule now needs a step after the command.
- **Tests:** `TestOrderLowersTheOutputBelowAHoldThatHasJustEnded`, `TestOrderAuthorizesNoFallBelowAHoldThatEndsAfterIt`; repro/policy/ended_hold_cancels_order.py.
- **Cost:** no new field. The census may be 2 slots late, so a hold that ends in those slots can count as ended before the order.
- **Open:** if an outage prevents that census, the load stays shed until another command. A hold that ended just before the order and one that ended during the outage leave the same decisions and censuses.
  For the same reason, an order within a dropped rise (N225) falls to its value below a hold that ends later in the outage. `TestKnownIssueOutageHidesWhetherAHoldEndedBeforeAnOrder` has both.
- **Failed attempts,** in lockstep. Both lower the output after a hold that ended before the order. Both also restore load below a hold that ends after it:
  `TestOrderAuthorizesNoFallBelowAHoldThatEndsAfterIt` gives 100 kW instead of 800, and 4 of the 600 seeded schedules fail.
  - Keeping the authorization until the first census after the outage.
  - The same, unless the state names a lower write from after the order. It names only the requests that confirm a setpoint, so another site's proposal hides a withdrawal.
- **Not built:** letting the holder state when its hold ended, which its record can show. A controller of e768466 would state nothing, and in a mixed cluster that would restore load.
