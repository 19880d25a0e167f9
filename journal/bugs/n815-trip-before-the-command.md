# N815: a tripped feeder counted as shed if its position came after its selection

Found by the campaign's comparison of the totals with the equipment ([CI4](ci4-checker-compares-with-equipment.md)), seed 100812. The totals had 466 MW as shed, with 431 MW off by command (simulated).

**Cause:** a site with an empty disk selected a feeder by its estimate, before the first reading. That reading showed the breaker open, but only
a selection checked for it. The later command then took the position as its confirmation. A trip between a selection and its action time did the same.

**Fix:** an open position before the command makes the site skip the feeder. If the command precedes the first reading, the two cases cannot be told apart.

**Test:** `TestBreakerThatReportsOpenBeforeItsCommandIsSkipped`.
