# N1220: the checker counts a suspended slot as applied while all sites are in maintenance

Open. The report is false: no output falls. All figures are simulated.

- **Found by** the fault campaign, seed 4601239. `5d674567` and `55b1d67d` fail alike.
- **Symptom:** promise 2, slot 82: "too little load is shed: the output is 0 kW, expected at least 250000 kW".
- **Trace:** two of three acceptors lose power, the second before slot 71 is decided. The value of that slot has a release, and an output of 0 kW.
  The sources write again during the outage. Slot 82 continues that value, and is [suspended](../../docs/protocol/actuation.md#suspension): its output stays at 0 kW,
  below the demand of 250,000 kW. Sites withhold such a state (`IsWithheld`). All keep 250,000 kW, and the next slot that they apply is 83, with 250,000 kW.
- **Cause:** a pending request for the maintenance of all sites takes effect as the outage ends. While no site is in service, `observeAbsences` takes a slot's mark
  for its application. `getOutputRange` then requires of slot 82 what it requires of an applied suspended slot: no fall below both the shown output and the demand.
  But a mark does not imply that a site in service would have applied a suspended slot.
- **Measured** on seeds 1 to 20 of the reduced scenario:

  | Variant | Runs with the violation | Runs with a marked output below the slot's setpoint | Runs that apply it |
  |---|---|---|---|
  | As committed | 18 | 18 | 0 |
  | `5d674567` | 18 | 18 | 0 |
  | `55b1d67d` | 18 | not traced | not traced |
  | Without the maintenance | 0 | 18 | 0 |
  | Without the release | 0 | not traced | not traced |

- **Attempt, not committed:** `observeAbsences` infers no application if the slot's output is below its setpoint. All 20 seeds and the campaign's run then pass.
  It widens the checker's range, and misses a demand that stems only from a hold or an order.
- **Design, not tried:** the observation distinguishes an inferred application from a recorded one. Only a recorded one raises the lower bound of a slot that may be suspended.
  That needs a review, and a test that the checker still rejects such a slot if a site applies it.
- **Test:** the expected failure `testdata/known/suspended-slot-during-maintenance-of-all.yaml` in `internal/lab/acceptance`.
