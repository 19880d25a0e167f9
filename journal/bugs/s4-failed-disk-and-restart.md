# S4: one failed disk and one restart stopped the cluster

- **Found by** a model tester of consensus and its disks.
- **Symptom:** three controllers ran, nothing was decided, and `resume` got 409.
- **Cause:** a restarted acceptor needs one more promise, because its disk can be old. The acceptor with the failed disk answered probes, so no wait was reported, but it never promised.
- **Fix:** after such a report, the restarted acceptor reads the state with the quorum of promises. A failed disk can answer that from memory.
- **Tests:** `TestRestartBesideAFailedDiskStopsNoDecisions`, `chain.pml` with `CONFIRMATION`; repro/disks/failed_disk_restart_stall.py.
- **Cost:** none without a failed disk.

Reporting the wait would have left a routine restart to an operator. Reading after every restart would add to the traffic of a stall.
