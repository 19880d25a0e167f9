# N817: a feeder that a crew had closed counted as shed again after an outage

- **Found by** the campaign with feeders, in 1 of about 7,000 simulated runs. Its scenario failed with 2 of 21 seeds, and now with none.
- **Cause:** both witnesses received nothing, and were unlisted, when the site reported the closing. The site was then cut off in turn.
  A witness strands its copies when it sees itself return. These had never seen a roster without them, so they reported the old off load.
- **Fix:** after a gap in its decisions, a witness strands its off load if the window or the expected load has changed. That is the rule for a restart.
  Its peers restore the load if they have followed the decisions.
- **Option:** stranding after every gap would shed each dead site's load twice after each outage of the cluster.
- **Cost (derived):** that still happens if all witnesses of a dead site miss the slots in which the window changes. A witness with such a gap sends up to three requests for each copy.
- **Test:** `closed-feeder-counts-after-an-outage.yaml` in internal/lab/acceptance/testdata/campaign.
