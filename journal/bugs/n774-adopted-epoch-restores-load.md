# N774: an adopted output of another epoch restored load

- **Found by** a model tester of the core, on real processes.
- **Symptom:** a cut-off site went from 70,000 to 0 kW by a stale peer's output in shadow mode, while the cluster shed 70,000 kW.
- **Cause:** the guard of [N750](n750-adoption-restores-load.md) compared only the kilowatts of the whole cluster.
- **Fix:** while load is shed, an output of a later configuration needs a current peer, like a fall.
- **Test:** repro/configuration/adopted_shadow_output_restores_load.py.
- **Not chosen:** comparing the two shares. An output from before the start names no epoch.
- **Cost:** a stale peer's rise is not adopted across a change of the configuration.
