# N121: a rewind kept an accepted change of the committee with a future start

- **Found by** a model tester of `resume` and `rewind`.
- **Symptom:** under clocks 8 h ahead, a change was accepted but not chosen. Every directory took the rewind, and then nothing was decided for 8 h.
- **Cause:** the rewind checked only committed configurations. The seal in the vote log kept its start slot, and was chosen after the start.
- **Fix:** the rewind lowers that start to its own slot, equally on every acceptor. A restarted acceptor with a seal votes in no slot before the choice, so the old committee decides nothing after that start.
- **Not chosen:** a refusal. Only the acceptors with the seal would refuse, and the cluster would still wait.
- **Tests:** `TestRewindMovesTheStartOfAnAcceptedSuccessor`; repro/rewind/rewind_keeps_future_seal.py.
- **Cost:** none.
