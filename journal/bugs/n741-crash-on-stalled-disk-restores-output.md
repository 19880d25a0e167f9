# N741: a crash on a stalled disk brings back the previous output

- **Found by:** a model tester of the core, on real processes.
- **Symptom:** a disk stalls between the decision of a rise and its action time. The site applies the rise, is killed, and then shows 0 kW, although its journal has the change's flag.
- **Cause:** the flag counts only after a reboot ([D9](d9-power-cut-restores-output.md)), but the entry of the change waited in memory behind the stalled write.
- **Fix:** if the write of a change is overdue, a separate goroutine removes the file `boot`, so that the next start counts as a reboot. The kernel completes
  that call after the stall, even for a killed process. The next successful write of the journal restores the file.
- **Tests:** `TestKillWithAnUnwrittenChangeCountsAsAReboot`, `repro/disks/crash_on_stalled_disk_restores_output.py`.
- **Not chosen:** honouring the flag after every crash. While the output keeps changing, most restarts would then show no output.
- **What is left:** a kill within the 20 ms before the write counts as overdue, and a disk that refuses the removal and all writes until the kill, but none afterwards.
