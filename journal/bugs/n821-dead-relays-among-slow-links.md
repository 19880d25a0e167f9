# N821: dead controllers stay relays where most links are slow

All runs are simulated.

- **Found by** a model developer, as a rare failure of `narrow-quorum-behind-one-trunk.yaml`: 1 of 48 seeds, also before the latest fixes.
- **Symptom:** a new request was not shed within 23 slots, although the cluster was armed.
- **Cause,** traced in one seed: the site sent both its offers to controllers that had been dead and unlisted for over a minute. A dead controller has no recorded slowdown,
  so the tree takes its link for one of the best. Only a fit leaf could replace it, and none was left. The request got through once a new roster happened to move the site.
- **Wrong guess:** that late decisions had made the site fall back to the initial roster.
- **Fix:** without a fit leaf, any listed one replaces an unlisted relay.
- **Not built:** building the tree without the unlisted controllers. Each failure would then move all positions.
- **Cost:** a slow link relays. Outputs of that scenario were valid for 57.2% of the time instead of 58.3% (32 seeds each).
- **Test:** `TestUnlistedControllersAreNoRelaysAmongSlowLinks`.
