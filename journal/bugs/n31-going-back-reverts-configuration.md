# N31: the new way back reverted the configuration

- **Found by** a model tester of the fixes to the operator's tools.
- **Symptom:** a cluster that had been commissioned in shadow mode was in shadow mode again, so equipment read a valid 0 kW after the order.
- **Cause:** the steps written for [D12](d12-going-back-restores-load.md) repeated the first `init`, which discards every `config apply`.
- **Fix:** the steps save the configuration in force, create the new cluster from it, and check the output before equipment connects.
- **Test:** repro/upgrade/rollback_restores_load.py now raises the maximum after the upgrade, so that its order needs the saved configuration.
- **Cost:** none.
