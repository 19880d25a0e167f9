# X1: a comment was a valid token

- **Found by** a model tester of the clients.
- **Symptom:** a token file whose only token was commented out as `#TOKEN`, or that held only a row of `#`, accepted that line as a token. It shed 70,000 kW.
- **Cause:** the parser tested for a file with one field before it removed comments.
- **Fix:** a field that starts with `#` is never the single token, so the file is refused with "no token found".
- **Tests:** `TestInvalidFileIsRefusedWithoutQuotingIt`; repro/interfaces/token_comment_accepted.py.

`TestSingleTokenCanProposeButIsNoAdmin` asserted that an unnamed token may start with `#`. Nothing tells that from a revoked token, so such a token now needs the form
`default propose TOKEN`. A refused file keeps the loaded tokens at SIGHUP, and logs that: the last token is revoked by replacing it.

**Cost,** derived from the fix and not measured: a file whose single unnamed token starts with `#` must be rewritten.
