# N62: `resume` lost a confirmed command of the last 5 s

- **Found by** a model tester of the operator's tools.
- **Symptom:** an order below a hold was confirmed. All controllers were killed 1 s later, and the acceptors lost their disks. After `resume`, the order was gone.
- **Cause:** a command that did not change the output left its checkpoint in memory until the periodic sync.
- **Fix:** a new checkpoint starts a sync at once. The reply does not wait for that: the command is already on a majority of the acceptors' disks.
- **Tests:** `TestCheckpointIsSyncedAndMarkedByItsChangeAndTheRole`; repro/resume/resume_loses_recent_order.py.
- **Cost:** one earlier sync at each controller per command and per stage of a change.
