# N340: a controller without an intact committee or configuration does not start

**Fixed since.** The votes count as lost at each start, until peers have supplied a committed configuration. The script passes. The rest describes 1fb2fd03.

- **Found by** a model tester of the core, on real processes.
- **Symptom:** both copies of `committee` and of the configuration are corrupt, and `identity` is intact. The controller exits, and its message says to move the directory away. The guarantees promise a repair.
- **Cause:** `bindCommittee` cannot compare the cluster file with the committee for which the votes were stored. Starting anyway could give a slot a second outcome.
- **No fix was attempted.** The controller could start as if its disk were empty.
- **Test:** `corrupt_committee_prevents_start` in repro/disks is expected to fail.
