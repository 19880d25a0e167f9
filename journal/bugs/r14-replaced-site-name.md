# R14: a site that was added again could not be blocked by its name

- **Found by:** a model tester of changes.
- **Symptom:** `block NAME` got 400, because the name fitted two controllers.
- **Cause:** `findController` also matched removed IDs.
- **Fix:** a member takes precedence. A removed site can still be selected, to end its block.
- **Tests:** `TestNameOfAReplacedSiteSelectsTheMember`; `configuration/replaced_site_cannot_be_blocked_by_name` in repro/.
- **Cost:** none.
