# FI3: the event report invented or omitted outages of feeders

- **Found by** model testers of the feeders and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A protection trip within 10 s of a release was a second outage, without an end | The 10 s for a late opening also ran after the breaker had opened and closed | A reclosing ends them, unless another command to open followed the one to close |
| After a restart, a crew's opening was an outage | The log restored each state with a standing command, which no event ended | A start ends all commands. An opening that is reported within 10 s still counts |
| After the restore of a backup, a feeder was off until the restore | The last entry continued through any gap | A copied directory logs `feeder_unknown` from its checkpoint until the next reading. The report gives that time, and every slot without a record of the site, as `unknown_s` |
| After a rewind, open feeders were missing | Their entries were dated in the future | See [N716](n716-report-loses-event-after-rewind.md) |

The report's own check does not suffice for a backup: that of a stopped controller reads as stopped until the restore.
A replaced disk has no entries, so the conclusion on the time without a record now also appears with feeders.

**Cost:** the energy omits the time in which a site's clock was not verified. `feeders.csv` has one more column.

**Tests:** `TestOpeningAfterAReclosingNeedsAnotherCommand`, `TestRestartEndsFeederCommands`, `TestFeedersOfACopiedLogAreUnknownUntilTheirReadings`, `TestFeederTimeWithoutARecordIsUnknown`;
in repro/reports, record_counts_protection_trip.py, record_invents_command_after_restart.py, record_invents_outage_after_restore.py and record_omits_open_feeders_after_rewind.py.
