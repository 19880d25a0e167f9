# SE3: a master that may only read could report a breaker as open

- **Found by** reading, and by a model tester of the field interfaces.
- **Symptom:** a display that had no source and was no operator reported a closed breaker as open. The next order skipped that feeder, and opened one of a later priority. That equals an inhibit, without an audit entry.
- **Cause:** a reading needed only the allow list. HTTP needs the role `propose`.
- **Fix:** `Station.RecordReadings` requires a gateway. The checks of operators moved from the two servers into the station's methods that change the state (internal/fieldbus/permissions.go).
- **Tests:** `TestOnlyAGatewayReportsOnFeeders`, `TestEachDeniedWriteIsASecurityEventThatNamesItsSetting`; repro/security/reading_master_reports_position.py.

| Default without `--modbus-gateways` | Result |
|---|---|
| Nobody | Every upgraded site loses its positions, also one with a single master |
| The first master that reports | After a restart the display can be first |
| The masters that the settings already name as writers | **Chosen.** It matches the role `propose` |

Cost: a gateway among several allowed masters, with no source and not an operator, needs the flag. Its refusal names it.
