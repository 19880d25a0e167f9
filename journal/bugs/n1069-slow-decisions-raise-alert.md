# N1069: `GridpactNoDecisions` fired while outputs were valid

- **Found by:** a model tester of the operator's tools, with a real Prometheus.
- **Symptom:** behind an undeclared delay of 400 ms, the critical alert flapped although a slot was decided every second.
- **Cause:** the rule measures the age of the newest decided slot, which includes the latency, and it no longer waits 15 s.
- **Fix:** it does not fire while a scraped controller has a valid output.
- **Cost:** on links with long leases, it fires only once those have ended.
- **Test:** `deploy/alerts_test.yaml`.
