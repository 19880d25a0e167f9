# N192: after a change of the retention, a restart on a full disk stops the votes

- **Found by** a model tester of the operator's tools.
- **Symptom:** three of five acceptors with full disks restarted after `config apply` had lowered `retention_slots`. The cluster had no quorum.
- **Cause:** the identity file had the new retention, and the stored epoch the old one. The start replaced that file before its first vote, which needs free space.
- **Fix:** only a migration does that. Otherwise the next sync of the history stores the retention, in place if it must. There is no cost.
- **Tests:** `TestStartWithAnotherRetentionVotesOnAFullDisk`; repro/disks/lowered_retention_stops_votes_on_full_disk.py.
