# AV5: a better clock frame fenced its controller

- **Found by** a model's review of `hundreds-write-on-narrow-links` on other seeds.
- **Symptom:** with seed 15, the clock bound fell from 96 to 63 ms, and three healthy sites were fenced within the next second.
- **Cause:** `isBetterFrame` preferred any frame that met the smaller bound, and `observeFrame` then lowered the bound. Frames with over 60 s left were replaced by ones that verified the clock for 344 to 621 ms.
- **Fix:** a frame that verifies the clock is kept if the new one would stop doing so earlier, and within two probe timeouts. A frame that no longer verifies the clock is replaced as before.
- **Test:** `TestFrameThatBarelyMeetsASmallerBoundDoesNotEndTheVerification`.

**Cost,** derived: such a site keeps its larger bound until a further probe brings a narrower frame.
