# N890: a connected quorum decided nothing for up to 10 s

- **Found by** the campaign with feeders, seeds 400401 and 400917, in simulated clusters of three. The first needs no feeders.
- **Cause:** a ballot needs equal values from two coordinators, and a value depends on the newest certificate. A fault had given the coordinators different ones.
  An outage brings no new certificate, so every ballot failed until the old ones expired after 39 slots. A bare quorum needs only two that differ.
- **Fix:** from round 3 on, a coordinator without a recent mark selects its value without a certificate, as one that has restarted does.
- **Option:** omitting it from round 1 on would change the first value after every outage.
- **Cost (derived):** such a value has no census and no feeder reports, so what depends on them waits for the next certificate.
- **Tests:** `bare-quorum-with-different-certificates.yaml` and `three-coordinators-with-different-certificates.yaml` in internal/lab/acceptance/testdata/campaign.
  Of 21 seeds each, 1 and 2 failed before, and none does now.

Two other seeds of that campaign need no feeders either, and belong to open bugs.

| Seed | Trace |
|---|---|
| 301994, T1 | Without any fault, a slot takes three rounds and 168 ms. Its coordinators wait 61 ms before they refuse a standing setpoint. Four acceptors with 64 kbit/s enter round 2 at 77 ms, about 1 ms before the second proposal arrives. The scenario is `refusal-reaches-narrow-acceptors-late.yaml` |
| 400856, S15 | Over 40 s after steps of its clock, a site behind 100 ms links has an invalid output for 10% of the time: it applies some slots 66 ms after their boundary |
