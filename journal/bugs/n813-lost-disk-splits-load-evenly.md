# N813: after a lost disk, a fall left less off than the totals showed

Found by the campaign with light loads ([CI4](ci4-checker-compares-with-equipment.md)). In a simulated run, 456 MW stayed off for an output of 508 MW, and the totals had 545 MW.

**Cause:** a site with an empty disk divided its witness's off load among the feeders by their nominal loads. Closing a heavily loaded one then subtracted too little.

**Fix:** the witnesses keep each off feeder's load, in percent of nominal. Counting such feeders toward no surplus was rejected, because the totals would stay wrong.

**Cost:** 2 bytes for each off feeder in a `Witness` message and in `witness-copies`, in place of 1 bit for each point.

**Test:** `TestWitnessRestoresTheLoadOfEachFeeder`.
