# N38: a rewind voided the checkpoint

- **Found by** a model tester of the latest changes.
- **Symptom:** after a rewind, the loss of the acceptors' disks and `resume`, the order and the blocks were gone, and `release` did not end a hold.
- **Cause:** only votes carried the rewound state. Without its distance, the request records stayed 8 hours ahead of every release.
- **Fix:** `rewind apply` advances the checkpoint to the directory's newest output, and moves it like a vote. Its ballot ranks it by its original slot, so a stale directory loses.
- **Tests:** `TestRewindMovesTheCheckpointOnceByTheDistanceOfTheNewestOutput`; repro/rewind/rewind_voids_checkpoint.py, also with `--release`.
- **Cost:** one replaced file per rewind.
- **A sibling:** a directory of bdbd3e2 that was rewound before its first decision under this release had no checkpoint, and so did not store the distance. On real processes, a released hold of 40,000 kW returned.
  The rewind now creates a checkpoint from the newest output. `TestRewindStoresItsDistanceInADirectoryWithoutACheckpoint` and repro/upgrade/rewind_after_upgrade_revives_hold.py fail without that.
