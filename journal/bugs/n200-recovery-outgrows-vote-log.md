# N200: on full disks, the recovery of a long outage stopped the votes

- **Found by** a model tester of the operator's tools.
- **Symptom:** after a stop of 2 hours, 2 to 4 of 5 acceptors with full disks stopped voting until space was freed.
- **Cause:** a batch of the recovery has 1,024 votes, half of a vote file. A compaction doubled the file for a snapshot of over that half, and only new files ended the resulting failure.
- **Fix:** consecutive equal refusals share one entry. If the file cannot grow, a snapshot that fits is written anyway. One that does not fit changes nothing on disk, and is tried again every 2 s.
  The votes then resume although the history still waits for space, unless its write buffer is full.
- **Tests:** `TestFullDiskTakesTheVotesOfALongRecovery`, `TestFullDiskTakesASnapshotOfOverHalfAVoteFile`, `TestVoteLogThatOutgrowsAFullDiskRecoversOnceItsSlotsAreDecided`; repro/disks/outage_recovery_stops_votes_on_full_disks.py.
- **Cost:** a new kind of entry in format 5. A compaction that extends its file makes two writes.

Wrong guess: that the format could stay, because an acceptor learns one batch before it votes for the next. Without the shared entry, a disk still failed in 7 of 12 runs on real processes, and two stayed failed in one.
With it, none failed in 24 runs. Smaller batches would only have moved that limit, and the leader does not know whose disk is full.

With 2 hours of slots in its write buffer, a controller on a full disk took 15% of a core, and the others 2%. That was not traced.
With seven such clusters on three cores, 18 of those 24 writes acted but got 504.
