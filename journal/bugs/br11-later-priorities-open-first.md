# BR11: later priorities opened before earlier ones

Found by model testers of the feeders and of the field interfaces, on real processes. The scripts are in repro/feeders.

| Script | Cause | Fix |
|---|---|---|
| `clock_step_mixes_priorities` | The window grew to all feeders while the sites were fenced, and retries ignored the priority | A retry waits for the earlier priorities, by up to 8 s each, from the time at which the feeder is available |
| `lagging_meter_skips_reclosed_feeder` | The 0 kW in the report of a reclosing were latched | For 3 s, a load of about 0 counts as none |
| `withdrawn_measurement_skips_feeder` | "None" meant "no update" | It withdraws the load |

**Cost (derived):** later retries in a full window. A second Modbus master that writes only positions now withdraws the load.

A feeder that was skipped still stays on until the window is full, because selecting it again would contradict [BR9](br9-site-forgets-open-feeders.md).
