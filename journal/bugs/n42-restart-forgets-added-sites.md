# N42: a restart forgot which added sites had never run

- **Found by** a model tester of the [fix of N23](n23-acceptor-restart-disarms.md).
- **Symptom:** three added sites do not run yet, with `max_excluded` 2. All acceptors restart, and the others' links return 6 s later. The cluster stays disarmed, as after any restart of all controllers.
- **Cause:** only the roster recorded those sites, and rosters existed only in memory.
- **Fix:** each controller stores the set when it changes, in the file `transitions`. The ID of a roster, which is part of every vote, has a hash of the set.
  A coordinator that lacks the roster uses its stored set if the hash matches. At the first slot of a term it adds the sites of the new epoch.
- **Tests:** `TestAddedSitesThatNeverRanStayExemptAfterARestartOfAllControllers`, whose 9 runs all fail without the fix; `TestIDMatchesOnlyItsOwnTransitions`; repro/configuration/late_link_disarms_with_added_sites.py.
- **Cost:** one synced file on each controller whenever a site joins. The hash takes 16 unused bits of the ID, and makes the data directory's format 5.

| Option | Verdict |
|---|---|
| Wait longer for a holder of the roster | After a power cut there is none |
| The set in each vote | Up to a byte per site in every datagram of the rounds |
| Only its size in each vote | Nobody could tell later that one of those sites has joined |
| The stored set without the hash | A controller that was down, or has an old disk, would exempt sites that have run since |
| The stored set with the roster's ID | The ID changes with every crash, and a power cut begins with crashes |
| **The stored set, and its hash in the ID** | Chosen |

**Left:** without a matching copy the sites count toward `max_excluded`, which is the safe side. That follows [some upgrades](n205-upgrade-counts-sites-that-never-ran.md) from a release that stored none,
or a power cut of all controllers within a slot of a site's first listing. Start or remove the sites then.
