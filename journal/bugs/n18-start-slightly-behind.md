# N18: a start with clocks 8 s behind fenced everyone for 91 s

- **Found by** a model tester of the core, on real processes (`clocks/start_slightly_behind_stays_fenced`).
- **How it showed:** all controllers restarted with clocks 8 s behind, which were corrected 2 s later. They then called the correct clocks wrong. With 60 s, service returned in 2 s.
- **Cause:** an acceptor withheld its clock only if that was over 10 s before its stored horizon. So frames formed in the wrong time, and refuted the corrected clocks until they expired.
- **Fix:** it also withholds a clock that is before its newest stored vote, by more than the lead of a vote and the clock bound: 163 ms on the reference link.
- **Test:** `TestClusterThatStartsBehindItsVotesResumesAfterTheCorrection`. The script's cluster is valid 1.9 s after the correction.
- **Cost:** none for correct clocks.

## Options

- A smaller margin before the horizon would withhold correct clocks after a quick restart, because a horizon is up to 16 slots ahead.
- The tester proposed to discard the frame of a process that has neither voted nor held a lease. But its answers are part of other controllers' frames, which it cannot recall.

## What remains

Once the wrong clocks have passed the last vote, no disk shows that they are behind, and the cluster resumes in their time. A correction is then a step of the majority, which fences for up to 90 s, as documented.
