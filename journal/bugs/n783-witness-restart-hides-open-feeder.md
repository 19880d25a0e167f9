# N783: the restart of one witness hid a stranded feeder

Found by a model tester of the feeders, on real processes. A site was cut off in the slot of a rise. After its first witness had restarted, its 8 MW were in no figure.

**Cause:** each witness counted the additions to the window since its copy by itself, and passed on only the copy.

**Fix:** the copy includes them, in messages and on disk.

**Tests:** `TestWitnessPassesOnTheAdditionsAfterItsCopy`; repro/feeders/witness_restart_hides_open_feeder.py.

**Cost (derived):** about 3 bytes in a message with such a copy.
