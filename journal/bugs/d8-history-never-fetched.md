# D8: history that running peers held was never fetched

- **Found by** two model testers.
- **Symptom:** after a cut of 6 h, decisions from just before it were `pending` 800 s later. After all acceptors lost their disks, they fetched nothing.
- **Cause:** 64 gaps of 1,024 open slots filled the table. The start of the history came only from acceptors.
- **Fix:** a run of missing slots is one gap. Its newest window takes turns with its oldest and with a cursor. Beyond 64, neighbouring gaps merge. Probes and state replies name the oldest slot of any controller. A step back of the clock, or a higher retention, starts a new scan.
- **Tests:** `TestDecisionsBehindALongOutageAreFetched`, `TestEachOfManyOpenGapsIsFetchedOnceItIsClosed`, `TestGapIsFetchedAfterTheClockStepsBack`, `TestAcceptorsWithEmptyDisksFetchTheHistoryOfTheOtherControllers`; repro/history/long_outage_hides_history.py, repro/history/empty_committee_loses_history.py.
- **Cost:** a few bytes in some probes.

A cursor alone would need over an hour to cross an outage of 30 days, although the missing decisions are nearly always at its start.
Wrong guess: that probes suffice for the oldest slot. The engine test passed and the script failed, because a controller with a clock frame probes only about every 90 s.
