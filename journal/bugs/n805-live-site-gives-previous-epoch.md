# N805: a live controller gave slots the previous epoch

- **Found by** a model tester, once, under 30% loss: `/v1/slots` gave three slots the previous epoch.
- **Cause:** the fix of [R10](r10-slot-epoch-after-absence.md) trusted every live controller to know the epoch in force. But a lease outlasts several lost decisions if the action delay is long,
  and catch-up then supplies their records, which name no epoch.
- **Evidence:** a simulation with declared delays of 100 ms reaches that state. On the reference link the lease ends first. Random loss of 20 to 40% gave no wrong epoch in about 55 changes
  on real processes, nor did 30 to 55% in about 580 simulated ones. So this is one cause, and not proven to be that of the report.
- **Fix:** one rule for live and fenced controllers. A slot has an epoch only up to the newest timely decision of that epoch, the slots that its stride refuses, or the applied slot.
- **Tests:** `TestConfirmedSlotPrecedesAnEpochThatALiveControllerHasMissed`, `TestControllerThatLacksTheEpochInForceOmitsThatOfUnappliedSlots`.
- **Cost:** a late or fetched slot lacks its epoch until the next timely decision arrives.

## A second cause: late slots at the start of an epoch

- **Found by** a simulation with 30% loss that compares every controller's confirmed slot with the start of the next epoch. It failed in 6 of 60 runs on links of 100 ms, by up to six slots, and in none of 60 on 5 ms.
- **Cause:** the confirmed slot advanced over all skipped slots. That is right for those that a stride refuses. But a late slot is skipped too, and can be the first of an epoch.
- **Fix:** it advances only over implied slots. Then none of 160 runs failed. The report on real processes has no trace, so it is not known which cause it had.
- **Test:** `TestNoControllerGivesASlotThePreviousEpochUnderLoss`.

## N961: a site that was being added gave slots epoch 1

- **Found by** a model tester of the fix above, on real processes, without any fault.
- **Cause:** the confirmed slot belonged to the newest committed epoch. Until an epoch adds the site, its current configuration is the cluster file instead, which has the number 1.
- **Fix:** no slot is confirmed unless the two are the same.
- **Test:** `TestJoiningControllerConfirmsNoSlotForItsClusterFile`.
