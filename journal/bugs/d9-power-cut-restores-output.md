# D9: a power cut brought back the previous output

- **Found by:** a model's reading of journal/field-interfaces.md. `disks/power_cut_restores_output` reproduces it by shutting down an ext4 file system without a flush.
- **Symptom:** a controller that lost power within 5 s of a change restarted with the output from before it, for as long as it was cut off. Only a rule in docs/wiring.md kept equipment from following it.
- **Cause:** the journal was written before an output was shown, but synced only every 5 s.

| Option | Why not |
|---|---|
| Sync before showing the output | A slow disk delays shedding, and sites switch at different times |
| Sync just after the change | Leaves the sync's duration, in which the switching itself can cut the power. At a slot boundary it also competes with the votes |
| Sync the coming output, and restart with it | A decided output may never be certified. The site would shed alone |
| Show no output after any reboot | Sound with any disk, but every power cut would lose an output that had stood for hours |
| **Sync a flag when the decision arrives** | Chosen |

- **Fix:** a decision with another output or epoch flags the journal as changing, and that is synced in the background, 100 ms or more before a timely slot is due. The first decision after the change clears the flag.
  A start that finds the flag after a reboot shows no output. A killed process has lost no write, so it keeps its output; the kernel's boot ID tells the two apart.
  One flag covers any number of changes, so limiting how often it is cleared bounds the syncs without opening a gap.
- **What is left:** if the disk completes no sync between the decision and the power cut, it equals a disk on which nothing changed. That takes a failed or stalled disk, or a decision that
  arrives already due and a cut within one sync. Closing it means the first or the fourth option. A file system that loses writes without a reboot counts as a kill. So the rule for reconnected equipment stays.
- **Tests:** the script; `TestEveryChangeOfTheOutputIsFlaggedFromItsDecision`, `TestOnlyARebootDuringAChangeOutdatesTheOutput`. The simulator [sets the flag too](n100-simulator-lacks-boot-check.md).
- **Cost:** two syncs of one page per change, at most 8 in a burst and then 2 per 5 s, and none while the output changes in every slot. A power cut in the slot around a change leaves the site without an output until it rejoins.


One case can be told apart: a disk that still takes no write at the next start. That start now rewrites the journal's last entry in place, and shows no output if this fails
(`TestDiskThatTakesNoWriteShowsNoOutputAfterAKill`). A recorded stop is no exception, because a later process can have run on the same disk. The cost is one sync per start.

## The triggers that can be told apart

An acceptor syncs its vote before the decision exists, so its disk does differ. After a reboot without a clean stop, a vote, a checkpoint or a history record
of a later slot with another output now counts like the flag (`TestPowerCutShowsThePreviousOutputOnlyIfNoFileHasAnother`).

## The limit

In one run the output stays at 500 kW until the process ends. In the other it rises to 80,000 kW, and the disk stores nothing between the decision and the end.
Both restart from the same disk, cut off from their peers. To show 500 kW in the first is to show it in the second. It is invalid in both.
