# Small steps of a clock did not add up

- **Found by** a model developer, who checked the code against the [safety argument](../clock-safety.md).
- **How it showed:** only in a test of the verifier. On a slow link, a clock that stepped by 3 ms between frames stayed verified, although the steps exceeded 16 ms.
- **Cause:** each frame moved the reference for steps to the wall clock, if that was within 4 ms. Frames can be 250 ms apart instead of 40 s, as during a search.
- **Fix:** the reference follows the clock at no more than the assumed rate: 100 ppm, and 4 ms in 90 s.
- **Wrong first attempt:** it still followed only a clock within 4 ms, so one at exactly the assumed rate was fenced after 450 s.
- **Tests:** `TestStepsWithinTheSkewAllowanceAddUpAcrossFrames`, `TestClockAtTheAssumedRateStaysVerified`.
- **Cost:** on a slow link, an oscillator beyond 144 ppm now looks like a step in the end. Before, that took about 200 ppm.
