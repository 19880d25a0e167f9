# N1000: `inhibit off --confirm-lost` inhibited the whole site

**Found by** a model tester of the fix of BR1, on real processes: 3 of 3 runs, with a new disk while most witnesses were down.

- **Cause:** an acceptor's stamp waits until the witnesses have answered. The confirmation ended that wait, so the stamp then counted as a lost inhibit.
- **Fix:** the confirmation takes the revision of that stamp, and so covers it. A later stamp still inhibits the site.
- **Cost (derived):** a confirmation that takes a revision sends the new stamp to the witnesses once more. It also overrides a stamp that shows a lost inhibit and that the status has not reported yet, so the operator must set the inhibits first.
- **Test:** `TestConfirmationCoversTheStampOfTheAcceptors`.
