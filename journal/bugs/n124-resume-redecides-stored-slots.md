# N124: `resume` under clocks that were behind decided stored slots again

- **Found by** a model tester of `resume` and `rewind`.
- **Symptom:** about 20 slots that an intact site had reported as decided were refused at the acceptors.
- **Cause:** the wait of N57 covered only the checkpoint and the last applied slot. A disarmed cluster decides slots that it does not apply.
- **Fix:** `StateReply` names the sender's newest stored slot, and the read waits until the clock has passed that too. An acceptor without a vote log counts its votes up to there as lost, so that recovery asks the witnesses.
- **Attempts that the script refuted:** `FindNewestWritten`, which comes from the vote log, and so is empty after the restart of a plain site. And the wait alone: the loss ended at the floor, which the wrong clock gave, so recovery refused the later slots. The Go test then showed that a floor which was set afterwards lowered the loss again. In 2 of 11 further runs, the newest stored slot was decided again in its late rounds, so the read now ends by raising the floor over it.
- **Tests:** `TestResumeWaitsForStoredSlotsThatWereNotApplied`, `TestResumeCastsNoVoteInTheLateRoundsOfAStoredSlot`; repro/resume/resume_redecides_unapplied_slots.py.
- **Cost:** one slot number in a `StateReply` whose state is older, and one read of the history at the start.
- **Seen:** with that number in every reply, fast-links-outside-the-committee ended with one controller fenced at seed 4, on overloaded links. The cause of that was not traced.
