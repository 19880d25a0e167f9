# S11: full disks stopped votes, and one bad block stopped an acceptor

- **Found by** a model tester of consensus and its disks.
- **Symptom:** three full disks of five stopped the cluster within 16 s, and deleted no expired segment. One unreadable block ended an acceptor's votes for good.
- **Cause:** every failed write of the history was a failed disk. Pruning first wrote a new file. A write read its cells first, and failed on that.
- **Fix:** a full disk is a host problem. Logged decisions replace their votes at a compaction, and equal ones share an entry. The identity is overwritten in place if there is no space. An unreadable block reads as zeros, and is zeroed before a write. An unreadable vote file is a corrupt one.
- **Tests:** `TestAcceptorWithAFullDiskVotesAndNamesTheProblem`, `TestFullDiskKeepsVotesAndDecisionsDurable`, `TestFullDiskDeletesItsExpiredSegments`, `TestUnreadableBlockLosesOnlyItsSlotsAndIsRewritten`; four scripts in repro/consensus.
- **Cost:** a transient read error can cost 64 slots, which are fetched again.

Votes still stop once the vote log is full: by calculation after about 1,000 different decisions. Dropping those instead would lose reported decisions in a power cut.
Preallocating segments would give 68 minutes, but not for their lists. `TestKnownIssueFullDiskStopsVotesAfterManyDifferentDecisions` shows the limit. The simulator still treats a full disk as a failed one.

A start on a full disk did not vote either, because it wrote the vote log to new files. It now writes both files back, syncs them, and compacts in place:
`TestRestartOnAFullDiskVotesAndLosesNoVoteInACrash`, `TestAcceptorVotesAfterARestartOnAFullDisk`. A torn or corrupt log still needs space, because it can depend on the generation that a compaction overwrites.
