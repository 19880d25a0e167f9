# N816: an open feeder lost its load after two short gaps between events

Found by the campaign's comparison of the totals with the equipment ([CI4](ci4-checker-compares-with-equipment.md)), seed 200846. A feeder at a silent gateway was open, and in no total (simulated).

**Cause:** the first gap's `close` ended its confirmation, and its last load was from before the opening. At the next selection the site took the open position for a trip, and set the load to 0.

**Fix:** an open position keeps the load of any feeder that the site may have opened, confirmed or not.

**Test:** `TestUnconfirmedOpenBreakerKeepsItsLoadBesideALaggingMeter`.
