# N620: falling requests beside a one-way partition leave the output too high

- **Found by:** the fault campaign, seed 110008186.
- **Symptom:** one of 8 sites receives nothing, while all requests fall. The output stayed up to 14% above its bound for 3 s. With 150 holders, it did not fall at all.
- **Cause:** sites state no hold below a standing setpoint, and rely on the sites that confirm it. The cut-off site still offered, and so confirmed the setpoint, but no certificate counted it.
  The census then had too few requests, counted as incomplete, and lowered bounds only by its few corrections.
- **Fix:** an omitted hold is at most the setpoint. Such a certificate states that value, and limits the counted sites to it.
- **Wrong guess:** that the bug was gone. Lowerings in armed offers had hidden it in the campaign's run, but they do not serve many holders.
- **Cost:** about 4 bytes in such a certificate.
- **Tests:** `TestOutputFallsToTheSetpointOfASiteThatOnlySends`, and `testdata/campaign/late-fall-beside-a-one-way-partition.yaml`.
