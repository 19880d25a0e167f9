# N741: a crash on a stalled disk brings back the previous output

- **Found by:** a model tester of the core, on real processes.
- **Symptom:** a disk stalls between the decision of a rise and its action time. The site applies the rise, is killed, and then shows 0 kW, although its journal has the change's flag.
- **Cause:** the flag counts only after a reboot ([D9](d9-power-cut-restores-output.md)), but the entry of the change waited in memory behind the stalled write.
- **Fix:** if the write of a change is overdue, a separate goroutine removes the file `boot`, so that the next start counts as a reboot. The kernel completes
  that call after the stall, even for a killed process. The next successful write of the journal restores the file.
- **Tests:** `TestKillWithAnUnwrittenChangeCountsAsAReboot`, `repro/disks/crash_on_stalled_disk_restores_output.py`.
- **Not chosen:** honouring the flag after every crash. While the output keeps changing, most restarts would then show no output.

## A kill directly after the change

The controller shows nothing while it waits 20 ms for the write, so a kill in that time leaves the output that its equipment saw last. But it showed the change as soon as it had
signalled the goroutine, and a kill could overtake the removal. It now also waits for the removal, for at most 20 ms (`TestChangeOnAStalledDiskIsShownOnlyAfterTheBootInvalidation`).

**Cost:** the first change during a stall is shown up to 20 ms later at that site.

## The limit

No system call shows that another has reached the kernel before it returns. If the disk refuses the removal and all writes until the kill, or the host does not let
the removal begin within those 20 ms, the disk has stored nothing of the change. It equals that of a run that is killed before the change, so this is the [limit of D9](d9-power-cut-restores-output.md#the-limit).

The disk can have the flag and the decision, and still lack the change. Two runs then leave the same files and the same boot ID:

1. The site is killed between the decision and the action time. Its equipment has seen 500 kW.
2. The site applies 80,000 kW, its disk refuses the entry and the removal, and it is killed. The disk works again at the next start.

A start that shows 500 kW in the first shows it in the second. So it must show no output in both, which was tried in two forms. Each passed the test below.
The figures are the longest mismatch at the equipment in the simulated `narrow-quorum-behind-one-trunk`, on seeds 1 to 20.

| After a kill, the output is outdated | Runs over 5 s | Longest |
|---|--:|--:|
| Only without `boot`, as now | 2 | 13 s |
| Also if the journal has the flag | 5 | 27 s |
| Also if a vote or a record has a later slot with another output | 5 | 27 s |

Neither is committed. Run 1 needs no fault of the disk, and a site without an output [adopts none that was due before its start](../output-adoption.md#a-controller-without-an-output).
So both make [N571](n571-stall-prolongs-output-mismatch.md) more frequent, and leave the disk that lacks the flag too.

A marker in memory that outlives the process, as in a file under `/run`, would separate the runs without a wait. It was not tried: it is a new store, which each unit and container would have to keep across restarts.

`TestKnownIssueKillAfterAnUnrecordedChangeRestoresThePreviousOutput` is run 2, an expected failure.
