# H12: one source ended another's hold

- **Found by:** both limits were documented. A model tester showed them.
- **Symptom:** after a restart, 127.0.0.100 ended the hold of 127.0.0.28. A 33rd source ended the lowest hold.
- **Cause:** a source had a hash of 14 bits, and a full record dropped its lowest request.
- **Fix:** records store 32 more bits. A 33rd hold above 0 kW is refused, and a record has room for 40 requests. Offers and decisions carry the extra bits only if the site is unverified or knows of a collision.
  The first version always carried them. With 12 more bytes in each value at k = 3, `TestRepairsDoNotFillANarrowLink` failed on 28 of 40 seeds instead of 3. A hold from an earlier release keeps its 14 bits until its source writes, because the name was never stored.
- **Tests:** `TestSourceDoesNotEndTheHoldOfAnotherWithTheSameTag`, `TestThirtyThirdHoldIsRefusedAlsoAfterARestart`; `interfaces/other_master_ends_hold_after_restart` and `known/source_33_ends_hold` in repro/.
- **Cost:** 4 bytes for each request in a record. A site with a lost disk cannot count its holds before an answer, so more than 8 new sources in that time, beside 32 holds, would still drop the lowest.
