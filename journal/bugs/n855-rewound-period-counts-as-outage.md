# N855: the event report counted a rewound period as off time

- **Found by** a model tester of the fix for N716, on real processes. A feeder that was off for 5 s had 34 s.
- **Cause:** the site's journal reads as stopped for the true time of that period, so the feeder's last entry continued until the correction.
- **Fix:** for feeders, the report takes the slots from the site's last armed one to a correction of its clock as unknown.
- **A range that ends before the correction** lacked that entry. The report now also reads the log after the range, which takes one page unless a correction follows.
  It uses the first correction, unless a correctly dated entry lies between.
- **Cost:** the energy omits the real stops before and after the rewound period too.
- **Tests:** `TestSlotsWithoutArmingBeforeAClockCorrectionAreUnknown`; repro/reports/record_counts_rewound_period_as_outage.py, with both ranges.
