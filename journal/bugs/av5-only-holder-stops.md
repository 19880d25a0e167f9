# AV5: acceptors waited for an epoch whose only holder had stopped

- **Found by** a model tester of the fix of [SP2](sp2-resume-ignores-running-site.md).
- **Symptom:** restored acceptors learned of a later epoch from one running site, which stopped before they had fetched it. Nothing was decided, and `resume` had no effect, until all of them were restarted together.
- **Cause:** the newest known epoch and term never fell, and each controller stated them to the others although it held neither. No read of the state ends during a fetch.
- **Fix:** after 30 s without a chunk, a controller forgets an epoch that no decision names, and its term. A restart does the same, so agreement does not depend on that knowledge.
  The epoch then counts as the announcement of a silent peer: copies start no cluster, the status names the epoch, and `resume` continues without it. The controller keeps asking, so a holder that returns is used.
- **Details:** it ignores statements of that epoch for 60 s, or controllers with different timeouts would tell it to each other for ever. A `resume` from before the timeout ends, because the operator has not chosen to lose that data.
- **Tests:** `TestAcceptorsContinueAfterTheOnlyHolderOfAnEpochHasStopped`; repro/resume/only_holder_stops_during_fetch.py.
- **Cost,** derived: `resume` works only from 30 s after the last chunk.
