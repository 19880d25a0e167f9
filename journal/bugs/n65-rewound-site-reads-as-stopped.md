# N65: after a rewind, a running site read as stopped

- **Found by** a model tester of the operator's tools.
- **How it showed:** a site that was cut off after a rewind showed 70,000 kW, and was reported as not running.
- **Cause:** the [fix of R4](r4-wrong-clock-hides-record.md) dropped its spans until it was armed, because they preceded those of the wrong clocks. The stop from the true time to the wrong start then covered them.
- **Fix:** those spans stay if the armed entries run backwards too. A stop also ends at any entry within it that was recorded later, so it covers no unknown time.
- **Tests:** `TestSpansFromAfterARewindReplaceThoseOfTheWrongClocks`; `repro/reports/record_calls_rewound_site_stopped.py`.
- **Cost:** a start under a wrong clock that falls into an earlier, true stop can make the rest of that stop unknown.
