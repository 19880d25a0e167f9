# N874, N884 and N878: the stranded load of a removed or fenced site was not named

Found by model testers of the feeders and of the operator's tools, on real processes.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| N874, N884 | The alarm pointed to `fleet --feeders`, which said "0 MW stranded" and named no site | It listed only members | While load is stranded, it lists the removed sites whose rows remain, without figures, and says what ends that load |
| N878 | The reply to a release had nothing stranded, while a fenced site kept 8 MW off | Only unlisted sites were asked, and a fenced one answers no query | A witness answers for a fenced site too |

**Limit:** the epoch in force does not name a removed site's witnesses. So its load is only in the fleet's total, and not in the reply to a release.

**Cost (derived):** that list waits for the timeout of the removed site's query.

**Test:** repro/feeders/fenced_and_removed_sites_are_not_named.py.
