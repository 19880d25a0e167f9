# N1065: `GridpactNoProposals` fired in a healthy idle cluster

- **Found by:** a model tester of the operator's tools, with a real Prometheus.
- **Symptom:** a cluster that runs on orders alone had a permanent warning.
- **Cause:** the rule took two minutes of refused slots for a fault, but those are normal while nobody proposes.
- **Fix:** it also needs five minutes of setpoints in the last day.
- **Rejected:** requiring a hold. The alert would then miss relays that have stopped their cyclic writes of 0 kW.
- **Cost:** the alert ends a day after the last setpoint, and never fires in a cluster that has had none.
- **Test:** `deploy/alerts_test.yaml`.
