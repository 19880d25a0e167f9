# Five campaign runs with a wrong output or count

All runs are simulated. A change of the engine reshuffles the draws, so each run was traced at the commit that failed it, and repeated there with only the fixes applied. All five then have no violation. The checker was right each time.

| Seed, commit | Failure | Cause in the trace | Fix |
|---|---|---|---|
| 4520824 and 4545956, 33aaa1a | The output does not fall | After a restart of the cluster, controllers outside the committee state their kept disks as empty. Groups with an absent member then stay unverified. The removal of a zone in 4520824 was the first suspect | 58f6743 |
| 4630100, e471525 | Slot 63 misses its highest proposal | Site 9, not added yet, sends an empty offer as the head of group 0. It arrives 1.2 ms before the true head's 949,761 kW | f15476e. The same slot then decides that value |
| 4651689 (no configuration changes), e471525 | 136 datagrams reported, 128 sent | Clocks were 46 s ahead earlier, and counts are withheld for only 32 s after a step back. An entry of the counter ring survives until the true slot if the controller sends nothing in the slots that share it | A step back clears the entries of later slots (the repeated run cleared all) |
| 4630653, e471525 | 3 datagrams reported with every member uncounted | Slot 75 was recovered after the next epoch had begun in slot 79, and has that epoch's roster. Its round summed what the added site had sent in slot 74 | Such an anchor yields no total |

The last total was true of the added site, so the checker could have accepted it. But a client could not tell whom it covers. The price of the fix is that the slots before such anchors get no counts, also if no site was added.
The rule reads `StageStarting`, which lasts at least 17 slots. An anchor that is recovered later and still gets a round is not covered; none was seen.
