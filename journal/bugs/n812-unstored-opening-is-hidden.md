# N812: an opening whose record a crash has lost is neither shed nor stranded

Found by the campaign's comparison of the totals with the equipment ([CI4](ci4-checker-compares-with-equipment.md)), in 2 of 1,350 simulated runs:
a kill within the millisecond after a command, and a restart after failed syncs.

**Cause:** a site stores its open feeders after the command. If that write is lost, the next process takes the open breakers for trips.
Others shed the load again, and the totals lack it. The breakers close with the window.

**Open; no fix was tried.** Storing first would delay each command by a sync, and let a failed disk stop the shedding. Counting every open
breaker as stranded after a crash would include those that are normally open. The campaign's check excuses such a restart meanwhile.

**Test:** `TestKnownIssueUnstoredOpeningIsHidden`.
