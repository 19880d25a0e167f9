# N332: dead controllers coordinate while others are in maintenance (fixed)

- **Found by** the fault campaign, seed 87008538. Its scenario fails with 18 of 20 other seeds. All runs are simulated.
- **Symptom:** of five sites, two are dead and two others run in maintenance. Every fifth slot takes 4 rounds, although the roster lists no dead site, so that f is 0. Slot 15 of that seed was decided after 190 ms instead of about 45 ms.
- **Cause:** a round needs three coordinators. If fewer are listed, `listCandidates` fills the set with unlisted ones, and does not tell a site in maintenance from a dead one. In slot 15, both dead sites coordinated round 2, which needs two equal proposals.
  The reduced scenario fails with 5 of 5 seeds, also with only two sites in maintenance. It passes all 5 with one or none.
- **Attempt:** one more pass in `listCandidates` took sites with a planned absence before other unlisted ones. The reduced scenario then failed with 0 of 20 seeds instead of 20, and so did its variant with two sites in maintenance.
- **Why it is not in the product:** it changes how a roster maps to roles, so it [needs a new protocol version](../maintenance-and-upgrades.md#which-change-needs-which-version), with the old mapping until that is raised. No such version was written.
  Without one, a controller of e768466 and a newer one could both take the same certifier's index during an upgrade, and give one ID to two rosters. That is worse than two more rounds.
  The roster also cannot show that a site has died during its maintenance, so the new order would prefer that site.
- **Not traced:** larger clusters, and the effect on the validity of outputs.
- **Test:** `dead-coordinators-during-maintenance.yaml` is expected to fail.

## The fix

The release with strides needs a full stop, so it has the attempt. The scenario passes 20 of 20 seeds, and is a regular test.
