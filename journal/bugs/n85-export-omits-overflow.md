# N85: an export omitted the decisions of a full disk

- **Found by** a model tester of leases, clocks and storage.
- **Symptom:** an acceptor with a full disk reported 17 decisions, and was stopped. `slots --data-dir` showed them as `pending`, with exit status 0.
- **Cause:** the reader opened only the segments. Those decisions were in `overflow` and in the vote log. The archive of a rewind had the same fault.
- **Fix:** the reader restores them into memory, by the function that a start uses. If that fails, it exports the rest, with exit status 1.
- **Tests:** `TestReaderHasTheDecisionsOfTheOverflowAndTheVoteLog`; repro/history/export_omits_overflow.py.
- **Cost:** an export of an acceptor reads 2.3 MiB more.
