# N805: a live controller gave slots the previous epoch

- **Found by** a model tester, once, under 30% loss: `/v1/slots` gave three slots the previous epoch.
- **Cause:** the fix of [R10](r10-slot-epoch-after-absence.md) trusted every live controller to know the epoch in force. But a lease outlasts several lost decisions if the action delay is long,
  and catch-up then supplies their records, which name no epoch.
- **Evidence:** a simulation with declared delays of 100 ms reaches that state. On the reference link the lease ends first. Random loss of 20 to 40% gave no wrong epoch in about 55 changes
  on real processes, nor did 30 to 55% in about 580 simulated ones. So this is one cause, and not proven to be that of the report.
- **Fix:** one rule for live and fenced controllers. A slot has an epoch only up to the newest timely decision of that epoch, the slots that its stride refuses, or the applied slot.
- **Tests:** `TestConfirmedSlotPrecedesAnEpochThatALiveControllerHasMissed`, `TestControllerThatLacksTheEpochInForceOmitsThatOfUnappliedSlots`.
- **Cost:** a late or fetched slot lacks its epoch until the next timely decision arrives.

## N961: a site that was being added gave slots epoch 1

- **Found by** a model tester of the fix above, on real processes, without any fault.
- **Cause:** the confirmed slot belonged to the newest committed epoch. Until an epoch adds the site, its current configuration is the cluster file instead, which has the number 1.
- **Fix:** no slot is confirmed unless the two are the same.
- **Test:** `TestJoiningControllerConfirmsNoSlotForItsClusterFile`.
