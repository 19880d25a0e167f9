# N53: a cut-off site's request raised no alert if its master repeated it slowly

- **Found by** a model tester of the clients, as a gap in the fix of R9.
- **Symptom:** a Modbus master wrote every 3 s to a cut-off controller. `unserved_request` stayed `null`.
- **Cause:** a refused request counted for one slot, and a gap of over 2 s started the wait anew.
- **Fix:** it counts for its lifetime, until its source asks for no more than the output, or the controller is live again. Without the last condition, one refused request for 24 hours would alert for a day.
- **Wrong guess:** the first fix ignored a refused withdrawal, so the alert stayed. repro/reports/withdrawn_request_stays_unserved.py shows that.
- **Tests:** `TestUndeliverableRequestIsUnservedForItsLifetime`, `TestRefusedWithdrawalIsReportedAsAnUndeliverableRequestForNoLoad`; repro/reports/unserved_request_hidden_by_slow_repeats.py.
- **Cost:** none.
