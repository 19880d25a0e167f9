# N1046: a changed breaker timeout had no effect on running sites

- **Found by:** a model tester of the feeders, on real processes. 55b1d67d did not have the bug.
- **Symptom:** after `config apply` of a longer timeout, slow breakers were still replaced, and 30 MW were off for an order of 10. A changed rotation period did not reach the sites either.
- **Cause:** a site took both settings only with a new merit order. Since 5bffd1b7, an epoch with the same table, zones and members reuses the previous one.
- **Fix:** it takes them from every configuration. That comparison of merit orders is the only one.
- **Cost:** none.
- **Tests:** `TestNewBreakerTimeoutAppliesWithoutANewTable`, `repro/feeders/changed_breaker_timeout_is_ignored.py`.
