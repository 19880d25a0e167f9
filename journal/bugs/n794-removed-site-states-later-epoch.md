# N794: a removed site made restored members wait, and the advised cluster file was refused

- **Found by** a model tester of the operator's tools.
- **Symptom:** a removed site still ran. Two members with a backup and an empty disk kept fetching epoch 4. After the documented restart with `config show`, the one with the empty disk exited with "belongs to another committee".
- **Cause:** the removed site stated an epoch that it had only heard of. Meanwhile the empty site stored history from its peer, but no configuration, which bound its directory to the old file's committee.
- **Fix:** a removed site states only the epoch that it holds. A cluster file of a later epoch rebinds a directory that has no votes, because only votes count for a quorum.
- **Tests:** repro/resume/advised_cluster_file_prevents_start.py, `TestClusterFileOfALaterEpochRebindsADirectoryWithoutVotes`.
- **Cost,** derived: none.
