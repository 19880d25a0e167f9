# N180: after a release, the checker required no further fall

- **Found by** a model that reviewed the checker's rule for [N126](n126-release-wait-lost-after-policy-change.md).
- **Symptom:** `restore_only_on_release` was turned off while load waited, and a release restored it. The checker then accepted an output of 70,000 kW for a demand of 10,000 kW. Before that rule, it did not.
- **Cause:** only a release in a known slot, or an output of 0 kW, ended the wait. A reply that leaves two possible slots ended nothing.
- **Fix:** an applied fall ends the wait too, unless it follows an interruption, after which it can be a dropped rise.
- **Test:** `TestWaitOfAnEarlierPolicyOutlastsARiseButNotARelease`.
- **Cost:** none in the product.
