# N763: a late opening counted with its estimate

Found by a model tester of the feeders, on real processes. A gateway returned after its feeders had been replaced, reported
1 MW on each, and opened them. They counted as 8 MW each, so the trimming of the surplus restored load that the order needed.

**Cause:** no reading after the command changed the latch. Before it, only a load together with a position did, which IEC 104 never sends.

**Fix:** until the breaker is open, a first measurement replaces an estimate. From the breaker timeout on, each load of a closed breaker replaces the latch.
A load without a position counts under the last one.

**Tests:** site_test.go; repro/feeders/trim_after_late_reading_restores_load.py.

**Cost (derived):** a late breaker whose meter reports a falling load before the position counts too little, so more is shed.

Taking every load before the open position was rejected, because the 0 kW of an opening can precede its position.
