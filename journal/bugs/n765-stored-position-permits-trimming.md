# N765: trimming relied on stored positions

Found by a model tester of the feeders, on real processes. A site failed with 24 MW shed, and a crew closed its breakers after the release.
The controller returned during the next order, without its gateway. Other feeders closed, which left 8 of 24 MW off.

**Cause:** a restarted site reports its stored open feeders as off, so that no restart sheds twice. Trimming took that for a surplus.

**Fix:** a report also states the part of its off load that no position has verified since the restart. Falls, rotation and the trimming of a lasting surplus omit it.

**Tests:** decide_test.go, site_test.go; repro/feeders/trim_after_silent_restart_restores_load.py.

**Cost (derived):** about 3 bytes in a report while it has such load. Until the gateway reports, a fall leaves up to that much more off.

Reporting it as pending or stranded was rejected: a second restart, or any restart with a silent gateway, would shed it twice.
It still counts as shed, so a later rise can open too little.
