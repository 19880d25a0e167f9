# BR7: rotation and falls closed nothing, and a surplus stayed

- **Found by** a model tester of the feeders, on real processes.
- **Symptoms:** at 45% load, rotation opened a whole priority. A skipped solar farm blocked a fall. Exports in a later priority doubled the shed load.
- **Cause:** a trim charged each feeder 150% of its nominal load, even a skipped one, and only a fall or a rotation step started one.
- **Fix:** the site of the window's oldest feeder reports its off load. A rotation step trims by that. So does a surplus above 5% in a window
  that has been constant for 16 s, with a margin of 150%, unless a restoration policy applies. A fall keeps the nominal bound, but passes a feeder that is not off.
- **Tests:** `TestLastingSurplusClosesOnlyWithoutARestorationPolicy`; `rotation_never_restores`, `skipped_feeder_blocks_restoration` and
  `exports_double_the_shed_load` in repro/feeders.
- **Cost:** about 4 bytes in one site's report (derived). The first selection still sheds too much for 16 s, and then one feeder closes per certificate.

| Simulated: 1,000 sites at 45% load, an output of 496 to 504 MW redrawn in each slot, 5 seeds | Openings per 100 s |
|---|---|
| Before | 0.2 |
| Trimming any lasting surplus | 6.1 |
| Trimming one above 5% | 0.2 |

An output that fluctuates by more than 5% can still close and open feeders every 16 s.
