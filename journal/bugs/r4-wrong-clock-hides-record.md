# R4: one boot with a wrong clock hid a site's record

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after 3 s with a clock in 1970, the site's whole record read `stopped`. After a boot a day behind, the report lacked all its requests and commands.
- **Cause:** both logs are ordered by sequence, and were read as if by time. The span recorded last won every overlap, and the scan of the audit log ended at the first entry before the range.
- **Fix:** an armed entry has a verified time. If the times between two armed entries run backwards by over 1 s, only the spans that continue one of the two within its process are kept, and the rest is unknown.
  That also covers a clock that was ahead, which made a running site read `stopped`. A stop before the controller's first output has no lower bound, so it is unknown too.
  The audit log is searched whole, by the controller: `GET /v1/audit` takes `from` and `to`.
- **Rejected:** a new "verified" flag in each entry, which would leave released journals wrong and a cut-off site's restart unknown. Letting armed spans win overlaps, which leaves a cut-off site's true spans unprotected.
  Scanning the audit log in the client, which would move up to 32 MiB per site over a metered link.
- **Left:** a request keeps the time of the clock that received it.
- **Tests:** `TestBootWithAWrongClockLeavesOnlyItsOwnTimeUnknown`, `TestRecordIncludesTheRequestsOfItsRange`; `reports/record_hides_outputs_after_clock_fault`, `reports/record_omits_requests_after_clock_fault`.
- **Cost:** a page of history reads the journal files up to the nearest armed entries, usually three. A report makes each controller parse its whole audit log.

## A wrong clock that keeps the order

A cut-off process that runs from second 22 to 30 with a clock 100 s ahead writes the same journal as one that runs from second 122 to 130 with a true clock.
So a time now counts as verified only if its entry continues an armed one within its process. Any other span has `time_unverified`, also in released journals.
The exports show it with that flag, and the event report counts the site as unknown then, so its share is untaken only if it was counted out.

A step forward of up to 60 s looked continuous, so arming afterwards vouched for the wrong times before it. A step of over 1 s now writes an entry on each side, the second as a start. The format is unchanged.

- **Rejected:** leaving such spans out. A cut-off site that restarts usually has a true clock, and its export is then right.
- **Tests:** `TestTimesOfAProcessThatNeverVerifiedItsClockAreFlagged`, `TestArmingVerifiesNoTimeFromBeforeAStepOfTheClock`, `TestRecordAnswersForAnInstant`.
- **Cost:** one more CSV column. A process that is never armed, and the stops around it, are unknown in the event report even with a true clock. The controller's own page does not show the flag.
