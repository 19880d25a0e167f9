# N188: a request that a live site refused stays unserved

- **Found by** a model tester of the clients, as a regression from the fix of [N53](n53-slow-repeats-hide-unserved-request.md).
- **Symptom:** on 64 kbit/s, a lease outlasted an outage of 2 s in which the site refused a request. `unserved_request` and its alert stayed after an accepted withdrawal.
- **Cause:** only the change from fenced to live ended a refused request.
- **Fix:** every new lease does. There is no cost.
- **Test:** `TestUndeliverableRequestIsUnservedForItsLifetime`. The tester's script passes too, but is not kept: its set-up needs an outage that happens to fence nobody.
