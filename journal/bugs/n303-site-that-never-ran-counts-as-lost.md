# N303: an acceptor that has never run, and one empty disk, stopped the cluster

- **Found by** the campaign, seed 81002017. All runs are simulated.
- **Symptom:** with t = 1, nothing is decided until `resume`, although all four sites run and only one disk was lost. The status says so.
- **Cause:** one change adds a site, and a second makes it an acceptor before it has started. The check of that change allows t absent acceptors. Its empty disk then looks like a lost one, so a real loss leaves one current disk of three. The run passes if the site starts earlier, or if the other disk is kept.
- **Attempt, not kept:** abandon the change unless each new acceptor that no roster has listed yet answers the check, as a site that the same change adds must. That took the scenario below from 20 failures in 20 seeds to none.
  But `UpdateCommittee` sees only the cluster files, and fills a vacancy with such a site. Among 14 sites of which 4 had not started, the removal of an acceptor then came into force with none of 20 seeds, against all.
- **Fix:** both halves. `config apply` and the API give a vacancy to an unlisted site last, among equal links. The origin refuses a change that would still seat a site that was added and never listed, and names it.
- **Tests:** `empty-disk-beside-a-site-that-never-ran.yaml`, which fails with 20 of 20 new seeds on 1fb2fd03 and now with none; `TestAddedSiteBecomesAnAcceptorOnlyAfterItHasRun`, `TestVacancyGoesToARunningSiteBeforeAnAbsentOne`.

One case cannot be told apart. A site of the first cluster file that has never run is unlisted like one that has crashed. Without a token, its first start
equals the start of an acceptor that has voted with the site whose disk is lost, and has lost its own disk too. So it counts as one of the t lost disks, as the guarantees say.
