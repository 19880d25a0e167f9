# N882 and N883: a site with a new disk read its witnesses' copies against an old table

- **Found by** a model tester of the operator's tools, on real processes. An open exempt feeder was in no figure (N882). 10 MW were off for an order of 4, with 6.5 shown (N883).
- **Cause:** the site started on its installed cluster file, and the witnesses answered before it had fetched the epoch in force.
- **Fix:** it keeps the copies until its first decision, whose table is the one in force. It has planned and commanded nothing by then.
- **Cost:** none measured.
- **Test:** `TestWitnessesCopyIsReadAgainstTheTableInForce`.
