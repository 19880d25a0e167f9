# N851: the event report omitted the second of two short outages

- **Found by** a model tester of the fix for FI3, which had caused it, on real processes. Two orders of 1 s had their positions delayed by 3 s.
- **Cause:** a second command to open explained an opening after the reclosing only if the feeder was already recorded as off.
- **Fix:** it also does while the first command can still explain an opening.
- **Option:** counting every command to open after one to close would record a trip after a single short event again.
- **Cost:** if the gateway has missed the first command, a trip within 10 s of the second one counts as an outage.
- **Tests:** `TestDelayedPositionsOfTwoShortCommandsRecordTwoOutages`; repro/reports/record_omits_second_short_outage.py.
