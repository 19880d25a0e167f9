# S9: `maintenance on` permitted a switch-off that stopped the cluster

Model testers of the leads and of the operator's tools found it on real processes. `on` printed "can be switched off", and afterwards nothing was decided, or a restarted site stayed fenced.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| An acceptor's disk fails while a third of the members have a defect | The roster dropped further defects, because "a defect only keeps roles away". But the check of the majority reads this one | A failed disk is always recorded, and without the 4 s that other conditions can wait. A sync that has not returned for 1 s counts as failed | `TestMaintenanceCountsEveryFailedDisk`, `maintenance/maintenance_ignores_failed_disk` |
| Acceptors of the next committee leave before its start slot | Only the committee in force was checked | The pending one is checked too | `TestMaintenanceRespectsTheScheduledCommittee`, `maintenance/maintenance_ignores_next_committee` |
| They leave after the change is submitted, and before they hold it (found by reading) | A running site in maintenance confirmed the checking stage | It does not answer | `TestAcceptorsInMaintenanceConfirmNoNewCommittee` |
| t+1 acceptors are in maintenance and off, and any site restarts | A majority remained, but a start needs all but t | Maintenance admits t acceptors. A shutdown keeps the old limit, because a refusal only makes it abrupt | `TestConcurrentMaintenanceStaysWithinTheLimits` |

## Options

- The certifiers could check the pending committee too. They need not: `on` returns only after a roster has unlisted the site, and [checks again](n11-repeated-maintenance.md) under that roster.
  Of two requests, the later one therefore sees both. Concurrent ones can all be refused.
- A start could read the horizon from a majority. spec/horizon.pml shows a second vote after one old disk then (`BROKEN_PLAIN_READ_QUORUM`).

## Cost

Maintenance takes out at most 30 of 67 acceptors instead of 33, or 1 of 5 instead of 2. No message is added.
