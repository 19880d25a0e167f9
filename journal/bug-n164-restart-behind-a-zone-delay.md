# N164: sites behind a delay between zones stay fenced after restarts (open)

**Found by** the campaign, seed 77001520. The next 11 seeds of that scenario pass.

**How it shows (simulated):** the zones are 80 ms apart, undeclared. After restarts with a wrong key or configuration, 2 of 8 sites stay fenced for about 50 s. The others serve.

**Cause, partly traced:** such a site measures a round trip of 187 ms, but the roster has its link as declared. Its clock bound is therefore 51 ms, and its frame reaches 93 ms.
Why the roster lacks the slowdown for so long is not traced, and no fix was attempted.

**Test:** `campaign-77001520.yaml` is expected to fail.
