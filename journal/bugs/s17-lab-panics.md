# S17: two panics in the lab

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| A model tester, in the demo | `config apply` with an added site made the controllers of `gridpact up` panic | The emulated network has links only for the launched sites | A datagram to any other site passes only the sender's link | `TestDatagramToASiteAddedAfterTheLaunchIsSent` |
| The campaign, seed 9601120 | The simulator panicked in `ListDuties` after a large removal | The heads follow the previous roster, whose tree had more groups | The group index wraps, as it does in the broadcast | `TestDutiesOfTheFirstSlotAfterALargeRemovalIncludeEveryHead` |

Neither fix has a cost.
