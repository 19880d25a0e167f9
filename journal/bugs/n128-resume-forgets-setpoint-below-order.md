# N128: after `resume`, an expiring order fell below the last setpoint

- **Found by** a model tester of `resume` and `rewind`, as a lead.
- **Symptom:** a one-slot setpoint was decided below a timed order. After `resume`, the order expired to 0 kW.
- **Cause:** the order wrote the last checkpoint. The later setpoint showed neither in the output nor in a census.
- **Fix:** while a timed order stands, a change of the last setpoint above the floor writes a checkpoint.
- **Tests:** `TestResumeKeepsTheSetpointBelowAnOrder`.
- **Cost:** one checkpoint per such change, so up to one per slot. Standing proposals write none.
