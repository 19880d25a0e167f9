# D11: a rewind hid corrupt vote logs, and discarded true decisions

- **Found by** two model testers: one who followed the others' leads, and one who reproduced the journal's open items.
- **Symptom:** with two truncated vote logs, a rewind lost an order of 50,000 kW and a block, and reported nothing. A rewind that was prepared on a clock an hour behind,
  within an earlier outage, turned 20 true decisions into `refused`.
- **Cause:** `rewindVotes` wrote a clean snapshot of whatever it could read. `checkClockJump` looked for a gap only at the rewind's own slot, and ignored the applying host's clock.
- **Fix:** the rewind prints the corruption, and truncates the previous generation, so that the log stays corrupt until its acceptor has caught up. The gap must now reach from the rewind's slot to the applying host's present.
- **Tests:** `TestCorruptVoteLogStaysCorruptAfterARewind`, `TestRewindPreparedInAnEarlierOutageNeedsConfirmation`; repro/rewind/rewind_hides_corrupt_vote_logs.py, repro/rewind/rewind_behind_discards_history.py.
- **Cost:** a controller that is rewound only after the wrong time has been reached needs `--confirm-time`.

Deleting a corrupt log would also keep it out of the quorums, but `resume` could then not use its readable votes. Refusing the rewind would leave that controller unable to start.

If the applying host is as far behind as the preparing one, the history equals that of clocks which jumped ahead twice, and the rewind is accepted.
