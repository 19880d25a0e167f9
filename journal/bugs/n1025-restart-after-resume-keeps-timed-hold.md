# N1025: a second start after `resume` made a timed hold permanent

- **Found by** a model tester, on real processes.
- **Symptom:** a proposal for 20 s stood at a `resume`. A site that had kept its disk, and never had a hold, saw one decision, and restarted before a census had counted it. It then held 50,000 kW without an end.
- **Cause:** the fix of [N802](n802-second-restart-after-resume-loses-hold.md). The checkpoint of the recovered state replaced the one that showed no hold, and its step without a source counted for all sources.
- **Fix:** a site's checkpoint omits the flag of a recovery if the state names every hold that the replaced checkpoint shows. The next process then inherits only the named holds, as this one does. No format changes, and `resume` does not read that flag.
- **Options, by argument:** writing the site's stored bound into the checkpoint's table can make that too long, and rounds its expiries up again at each write.
  Comparing with the checkpoint from the process's start would lose a hold that it has confirmed before a later `resume`.
- **What remains:** if the recovered state lacks a hold that the site's disk shows, a restart before the census still keeps the whole load, as N802 describes.
- **Cost (derived):** two more decodings for each checkpoint, until a census has counted every site after a `resume`.
- **Tests:** `TestRestartsAfterAResumeMakeNoTimedHoldPermanent` (4 of its 6 cases failed before; the others have no restart), and `TestRestartsAfterAResumeKeepAHoldThatTheRecoveredStateLacks`,
  which fails if the flag is always omitted. The tester's script passes on real processes; it takes 130 s, and is not in the repository.
