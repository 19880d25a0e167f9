# FI7: the reported slot went back after a crash

- **Found by** a model tester of the core, on real processes.
- **Symptom:** after SIGKILL, `output.slot` was that of the last change, 36 slots older than before.
- **Cause:** the journal has only changes of the output. The history has the time of each application, but got it several slots later.
- **Fix:** a record is written when its slot is applied, and a start takes the newest applied slot with the journal's kilowatts.
- **Test:** repro/interfaces/applied_slot_decreases_at_restart.py.
- **Wrong guess:** that flushing the store at each application sufficed. The engine kept the record until it was final, and the slot was still 3 too old.
- **Cost:** one more write, without a sync, for each applied slot that changes nothing: one a second in steady slots.
- **What is left:** a power cut loses the slots since the last sync, because an output never waits for the disk. The kilowatts are [protected separately](d9-power-cut-restores-output.md).
