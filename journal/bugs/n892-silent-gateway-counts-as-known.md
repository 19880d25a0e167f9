# N892: an open breaker of a silent gateway counted as known to be off

- **Found by** a model tester of the pages, as a part of [FI2](fi2-wrong-figures-on-the-pages.md).
- **Cause:** only a restart made off load unverified, and the totals did not show even that. A crew can close a breaker behind a failed gateway, and a fall then closed others on its account.
- **Fix:** off load is unverified once both the position and the load are 30 s old. No surplus counts it, and the fleet view and the status state it.
- **Option:** removing it from the shed load would shed it twice at each failure of a gateway.
- **Limit:** in one run the breaker stays open, and in another a crew closes it. No controller gets a message in either, so the load stays in the shed figure.
- **Cost (derived):** a fall or a rotation step keeps that much more load off. The reports of such a site have about 3 more bytes.
- **Test:** `TestSilenceNeverClosesABreaker`, which now expects the unverified load.
