# N168: late decisions kept an older gap of the history from being fetched

- **Found by** a model developer, in simulated variants of [S6](s6-round-trip-longer-than-a-slot.md).
- **Symptom:** after a pause, a controller lacked some decisions for over 100 s, although its peers had them. Outputs were valid.
- **Cause:** each decision arrived after its slot had joined the newest gap, so nearly every fetch of that gap succeeded. A success gives a gap the first rank, and one gap is fetched per slot.
- **Fix:** a gap that still grows does not get that rank.
- **Test:** the scenario `growing-gap-starves-older-gaps`. Failures fell from 6 of 20 seeds to none.
- **Cost:** none was measured.
