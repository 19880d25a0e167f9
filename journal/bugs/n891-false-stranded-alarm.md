# N891: each rotation step, fall and release raised a brief stranded alarm

- **Found by** a model tester of the pages.
- **Cause:** a site reports a feeder as stranded from the slot that removes it from the window. Its breaker closes a slot or two later.
- **Fix:** each controller derives the closing load from consecutive totals. It is at most the load that has left the window within the breaker timeout, the action delay and two slots,
  and never the load that was stranded before. The alarms omit it.
- **Option:** a further field in the reports would add bytes to every fall. Omitting the load from them would hide it if the site fails before the breaker has closed.
- **Cost (derived):** the alarm for a breaker that fails to close, or for a dead site's load after a release, comes that much later: 1.75 s with the defaults.
- **Tests:** `TestClosingBreakersRaiseNoStrandedAlarm`, `TestFeederAlarmsOmitClosingLoadAndNameUnverifiedLoad`.
