# N764: the only available feeder waited during a shortfall

Found by a model tester of the feeders, on real processes. Of 40 feeders, 20 exported. When the inhibit of the last needed one ended, it opened after 37 s.

**Cause:** retries took a part of the skipped feeders every 4 s, as if all of them had become available.

**Fix:** sites report the skipped load that is available, and the number of parts follows from its sum.

**Tests:** site_test.go; repro/feeders/available_feeder_waits_during_shortfall.py.

**Cost (derived):** about 3 bytes in a report while a feeder waits for its retry.

The wait for earlier priorities still counts all skipped load, because sites can return one after another.
The survey's available load was rejected: it is up to 16 s old, so a mass return would open all feeders at once.
