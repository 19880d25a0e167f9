# N812: an opening whose record a crash has lost is neither shed nor stranded

Found by the campaign's comparison of the totals with the equipment ([CI4](ci4-checker-compares-with-equipment.md)), in 2 of 1,350 simulated runs:
a kill within the millisecond after a command, and a restart after failed syncs.

**Cause:** a site stores its open feeders after the command. If that write is lost, the next process takes the open breakers for trips.
Others shed the load again, and the totals lack it. The breakers close with the window.

**Fix:** the stored list also has each breaker that someone else has opened, such as one that is normally open. So a breaker that is open at a start, and has no entry,
has opened since the last write. It counts as stranded in an event, and otherwise if a witness knows of more load than the entries explain.
If a witness names it as off, it counts as shed again, as after a lost disk.

**Option:** storing first would delay each command by a sync, and let a failed disk stop the shedding.

**Cost:** a breaker that protection opens while its controller is down in an event counts as stranded too, at its nominal load, until it closes or gets a command.
The site's disk and readings are the same in both runs. The campaign's check still excuses the amount after such a restart.

**Tests:** `TestOpeningWithALostRecordIsInTheTotals`, `TestBreakerThatIsOpenWithoutARecordIsStrandedInAnEvent`.
`TestRestartCountsNoBreakerThatOthersHaveOpened` now lets the earlier process see the trip.
