# D1: replacing disks in turn made decided slots `refused`

- **Found by** a model tester of consensus and its disks.
- **Symptom:** four of five disks were replaced by the documented steps, and the fifth controller was down for 20 s. 3,282 of 4,120 slots then had two outcomes.
- **Cause:** an empty disk answered recovery like a restarted one, which raises the quorum by at most t.
- **Fix:** an acceptor stores the floor of its empty or corrupt start with its first write. Its replies for earlier slots complete no quorum. See [known losses](../known-losses.md).
- **Tests:** `TestDisksThatAreReplacedInTurnRefuseNoDecidedSlot`, `TestLostDisksNeverCompleteAQuorum`, `recovery.pml`; repro/history/rolling_disk_replacement_refuses_history.py (0 of 715 refused).
- **Cost:** a slot that is open while a majority loses its disks stays `pending` until the retention ends.
