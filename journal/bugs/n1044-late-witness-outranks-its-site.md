# N1044: after a rewind, the copy of a late witness outranked its site's reports

- **Found by** a model tester of the fix for N987, on real processes. A witness started after the time of the wrong clocks had passed, and its site failed later.
  16 MW were off for an order of 8 MW, or 8 MW were stranded with every breaker closed.
- **Cause:** a witness lowered a stored version only if that followed the current slot. It then rejected the site's newer reports.
- **Fix:** `rewind apply` lowers the versions and release slots that follow the rewind's slot. No controller starts without that step.
- **Option:** a site that sees a higher version of its own report issues a new one. That fails if the site is down when the witness returns.
- **Cost (derived):** `rewind apply` writes one more file, whose original it does not set aside. No message or format.
- **Test:** `TestRewindLowersWitnessCopiesWhoseSlotsHavePassed`.
