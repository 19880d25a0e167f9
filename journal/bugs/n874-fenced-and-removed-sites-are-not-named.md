# N874, N884 and N878: the stranded load of a removed or fenced site was not named

Found by model testers of the feeders and of the operator's tools, on real processes.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| N874, N884 | The alarm pointed to `fleet --feeders`, which said "0 MW stranded" and named no site | It listed only members | While load is stranded, it lists the removed sites whose rows remain, and says what ends that load |
| N878 | The reply to a release had nothing stranded, while a fenced site kept 8 MW off | Only unlisted sites were asked, and a fenced one answers no query | A witness answers for a fenced site too |

The reply to a release then still omitted a removed site's load, because the epoch in force does not name its witnesses. The controller now takes them from the last epoch with that member, and asks one. That gives the list its figures too.

**Limit:** a controller that lacks that epoch has the load only in the fleet's total (`TestKnownIssueRemovedSiteHasNoLoadWithoutItsEpoch`).

**Cost (derived):** while load is stranded and a removed site's witness has no copy, the list waits for the timeout of its query, and the reply to a release for 1 s.

**Test:** repro/feeders/fenced_and_removed_sites_are_not_named.py.
