# N811: rotation stops without an alarm while the window is at its limit

Found by the campaign's check of rotation ([CI4](ci4-checker-compares-with-equipment.md)), in 4 of 650 simulated runs.

**Cause:** a rotation step adds feeders only below the limit of twice the output plus 100 MW. Breakers that fail to open count toward it, and so does one
large feeder. The output is covered, so there is no alarm, and the open feeders stay open for the event.

**Open; no fix was tried.** A breaker that fails to open cannot be told from one whose contacts fail, so steps past unconfirmed ones could shed without bound.
A step could pass the limit if every feeder in the window is confirmed. The campaign's check excuses the limit meanwhile.

**Test:** `TestKnownIssueRotationStopsAtTheLimit`.
