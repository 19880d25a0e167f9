# N305: more than K old disks revert the configuration (open)

- **Found by** the campaign, seed 84014158. All runs are simulated.
- **Symptom:** slots 137 to 139 are decided in epoch 3, and slots 168 to 170 in epoch 2 again. No slot has two decisions, and epoch 3 returns with the one acceptor that still has it.
- **Cause:** of five acceptors, 1 and 4 were paused while 0, 2 and 3 decided the first slots of epoch 3. Then 0 was paused, and 2 and 3 restarted with disks from before those slots.
  The other four continued the newest state that they had, and the epoch is a part of it. That is two old disks where K is 1, so it exceeds the third [disk assumption](../docs/guarantees.md#disks).
  The run passes if those disks are kept or empty.
- **Attempt, not kept:** let `GetOldDiskLimit` be t. The seed then passes, and the scenario below goes from 20 failures in 20 seeds to none.
  But five sites of which one is dead then stop for good after two others restart with intact disks, with 20 of 20 seeds against none.
- **Why no rule serves both:** in one run, 0, 2 and 3 decide some slots, and 2 and 3 return with old disks. In the other, they decide nothing, and return with the same disks, which are current. While 0 is silent, the other four cannot tell these apart.
- **Test:** `two-old-disks-revert-an-epoch.yaml` in testdata/known.
