# N892: an open breaker of a silent gateway counted as known to be off

- **Found by** a model tester of the pages, as a part of [FI2](fi2-wrong-figures-on-the-pages.md).
- **Cause:** only a restart made off load unverified, and the totals did not show even that. A crew can close a breaker behind a failed gateway, and a fall then closed others on its account.
- **Fix:** off load is unverified once both the position and the load are 30 s old. No surplus counts it, and the fleet view and the status state it.
- **Option:** removing it from the shed load would shed it twice at each failure of a gateway.
- **Limit:** in one run the breaker stays open, and in another a crew closes it. No controller gets a message in either, so the load stays in the shed figure.
- **Cost (derived):** a fall or a rotation step keeps that much more load off. The reports of such a site have about 3 more bytes.
- **Test:** `TestSilenceNeverClosesABreaker`, which now expects the unverified load.

## N930: rotation opened feeders and closed none

- **Found by** a model tester of that fix, on real processes, with gateways that report changes but not cyclically: 245 MW were off after 2 minutes, for an order of 150 MW.
- **Cause:** no surplus counted the unverified load, but each step still added feeders, and raised its own limit with them.
- **Fix:** a step adds nothing while the verified load is below the output and the surplus exceeds 10%. `rotation_blocked` shows that.
- **Options:** closing on account of unverified load is N892 again. Pausing at any surplus would let one silent gateway stop the rotation of a large fleet.
- **Cost (derived):** silent gateways with over 10% of the shed load stop the rotation, with up to 10% and one step more off than ordered.
- **Test:** `TestRotationPausesAtASurplusThatUnverifiedLoadKeepsOff`.
