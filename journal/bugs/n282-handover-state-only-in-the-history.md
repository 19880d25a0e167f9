# N282: a new acceptor neither promises nor reads the handover (fixed)

- **Found by** the campaign, seed 84007508.
- **Symptom:** after a change of the committee and several restarts, nothing is decided again. Seed 19 of 1 to 40 of the reduced scenario does the same.
- **Cause:** an acceptor had learned decisions of its new term without voting, and had restarted. Its history's checkpoint then counted as the handover, so it read none.
  But a promise uses only votes and the decisions of the running process, so it made none either. The other two acceptors had restarted, and needed its promise.
- **Fix:** both use the same states. An acceptor takes the handover from its own checkpoint, as it would from a peer's.
- **Wrong guess:** that the acceptors' rounds had different lengths, as in [N280](n280-acceptors-share-no-round.md).
- **Cost:** none.
- **Test:** `testdata/campaign/handover-state-only-in-the-history.yaml`. All 40 other seeds pass too.
