# N205: an upgrade, a rewind or a resume disarmed a cluster whose added sites had never run

**Fixed since.** [The migration](../migration.md#added-sites-that-never-ran-n205) removed both limits. The rest describes 1fb2fd03.

- **Found by** a model tester of the operator's tools.
- **Symptom:** three sites were added and never started, with `max_excluded` 2. After an upgrade from bdbd3e2, a rewind, or a `resume` without votes, the cluster was disarmed until they were started or removed.
- **Cause:** only the ID of a roster shows that a stored set of such sites is current ([N42](n42-restart-forgets-added-sites.md)). A rewind and a resume dropped that ID, and bdbd3e2 had stored no set.
- **Fix for a rewind and a resume:** they keep the ID of an initial roster with that set, if the newest vote or checkpoint names it. Any controller that has the set rebuilds that roster, so acceptors with empty disks can pull it.
  Each change of the set now writes a checkpoint. Keeping the draft's own ID would not do: its anchor lies in the future after a rewind, and nobody can rebuild its list.
- **Fix for the upgrade:** a controller without a checkpoint reads its history from the epoch that added a site. The site has never run if every mark counted it out, and no 10 s lack a mark.
- **Wrong guess:** that histories have too many gaps. On real processes of bdbd3e2, catch-up had filled in the marks after a stop and after a kill.
- **Tests:** `TestResumeExemptsOnlyAddedSitesThatNeverRan`, `TestRewindKeepsOnlyTheTransitionsThatTheNewestRosterNames`, `TestHistoryShowsWhichAddedSitesNeverRan`; repro/{upgrade,rewind,resume}/*_disarms_with_added_sites.py.
- **Cost:** one more synced file on each controller whenever a site joins. A site that ran only within a gap of under 10 s counts as one that never ran.
  The first start after the upgrade reads up to 3 days of history, which took 2.2 s from memory on a loaded server.

## What is left

After the upgrade the sites still count toward `max_excluded`, which is the safe side, in these cases:

| Case | Reason |
|---|---|
| Over 10 s without marks since they were added, or that history is pruned (`TestKnownIssueUpgradeCountsAddedSitesAfterAnOutage`) | In one run they never start. In the other they run and stop within those slots, with the same outputs. The histories are equal, and bdbd3e2 stored nothing else |
| They were added over 3 days ago | At the measured rate, the default retention takes 22 s, and far longer on a controller's flash. A start that exceeds the 90 s of systemd would be repeated for ever |
