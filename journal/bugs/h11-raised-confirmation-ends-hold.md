# H11: a higher confirmation count ended a dead site's hold

- **Found by:** a model review of the epochs, and reproduced by a model tester.
- **Symptom:** a dead site held 50,000 kW, and the count went from 1 to 2. Two sites asked for 80,000 kW and then for 0. The output fell to 0 kW.
- **Cause:** the state had one floor with one count, and a rise replaced both.
- **Fix:** such a rise keeps the replaced floor with its count, as `earlierFloor`. Each census lowers both floors by their own counts. Refusing the change instead would deny the operator a higher count during the event that shows the need for it.
- **Tests:** `TestHoldOutlastsRisesUnderHigherConfirmationCounts`; `holds/raised_confirmation_ends_hold` in repro/.
- **Cost:** up to 9 bytes of state while both floors exist. Three or more counts within one event are merged into the highest floor with the lowest count, which can keep load shed for a hold that fewer sites have than confirmed it.
