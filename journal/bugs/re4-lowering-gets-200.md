# RE4: a lowering gets 200 while the old hold stands

- **Found by:** a model tester of the record of requests, on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| A site with a failed uplink certifies the slot itself | It trusted its own certificate, which the coordinators had not used | The decided bound must be as low as that certificate implies |
| The census is incomplete (found while fixing) | The site counted as stated, although such a census lowers only the corrected bounds | The same |
| A restarted site shortens its inherited hold | Only a lower value counted as a lowering | The inherited bound keeps its expiry in that comparison |

- **Cost:** the last case now waits for a census, as it does without a restart: L to 2L slots.
- **Tests:** `TestOwnCertificateDoesNotConfirmALoweringThatTheCoordinatorsCountedOut`, `TestShorterHoldAfterARestartIsConfirmedOnlyOnceTheInheritedOneHasEnded`,
  `repro/holds/own_certificate_confirms_lowering.py` and `shortened_inherited_hold_returns.py`.
