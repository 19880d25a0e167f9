# CI2: a send that crossed a slot boundary looked like a slow link

- **Found by** `TestSaturatedCoresAreNotTakenForSlowLinks`, after other fixes had redrawn its seed. At 55b1d67d it fails with 4 of 16 seeds.
- **Symptom:** on saturated cores, the roster recorded 37 ms of delay for a healthy link.
- **Cause:** a datagram that leaves after its engine call gets a later timestamp, but none in another slot, because its body depends on that slot. It then kept its first timestamp, and receivers took the 50 ms for link delay.
- **Fix:** such a timestamp advances to the last one of its slot. A receiver takes no late sample from that timestamp.
- **Test:** `TestMeterIgnoresTheLatenessOfTheLastTimestampOfASlot`. The scenario now fails with none of 40 seeds. One case of `TestTimestampAdvancesOnlyWithinItsSlotAndNeverInAProbe` required the unchanged timestamp, and now requires the last one.

**Cost,** derived: link discovery loses the late samples of one timestamp in 250. A copy that is limited to the timestamp of its original counts as a duplicate if both arrive.
