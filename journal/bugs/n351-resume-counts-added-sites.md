# N351: `resume` can count added sites that never ran

**Fixed since.** The set now [travels with the state](../checkpoint.md#added-sites-that-never-ran-n351). The rest describes 1fb2fd03.

- **Found by** a model tester of clocks and committee changes.
- **Symptom:** over `max_excluded` added sites have never run, and the acceptors lose their disks. After `resume`, all controllers sometimes stay disarmed.
- **Cause:** the resumed state has only a hash of those sites. In the first slot after an offline change, a coordinator with an empty disk builds a roster without them. Failures without an offline change are not traced.
- **Test:** `TestKnownIssueResumeCountsAddedSitesAfterAnOfflineChange`.
- **Candidate fix:** a state reply also carries its roster, and `FindTransitions` reads the cached rosters. That arms the cluster of this simulated test, and has had no other check.
