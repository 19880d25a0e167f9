# AV6: a stride and a recorded rate outlasted their repair

- **Found by** a model tester of the core, on real processes.

| Symptom | Cause | Fix | After the repair, one run |
|---|---|---|---|
| A stride ended 17 to 19 s after a long delay | The lookback fell by 1 for each draft, and above 15 it implies a stride | It falls by the slots of the stride, which the coordinators' check already permitted | 16.25 s; the script allows 17, and the documents state 16 |
| A low rate stayed in the schedule for 14 to 32 s | A leaf's only evidence is one rate check in 4 s, and a recovery needs two batches | The check is repeated two slots after one that has shown a recovery | 7.4 s |

- **Tests:** stride_outlasts_long_delay.py and repaired_rate_stays_scheduled.py in repro/links.
- **Cost:** five pulls for each repeated check.
