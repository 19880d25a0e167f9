# CI1: a site's acknowledgement waited behind its own polls

- **Found by** CI, in `TestContinuousWritesOfHundredsOfSitesKeepThePromises`, on a build whose other changes had redrawn seed 9600619.
- **Symptom:** 70 s after the last fault, three healthy sites of 296 lost their leases for over a second.
- **Cause:** on 128 kbit/s, a slot was decided in round 3, and its certifiers polled many controllers. A poll carries the decision, and has its priority in the send queue.
  The polls saturated a certifier's link for two seconds. Its own acknowledgements of the next slots, and its answers to other certifiers' polls, had a lower priority, and expired in the queue. So it timed out, and was unlisted.
- **Fix:** an acknowledgement that covers its sender, and has waited since the previous slot, leaves before rounds and decisions.
- **Test:** `TestOwnAcknowledgementDoesNotExpireBehindPolls`. The failed run passes if the rule applies from its slot 502 on, which leaves all earlier draws as they were.

With that priority from the start, acknowledgements delayed the copies of decisions on idle links. With it from the first wait on, the start of 250 sites on 128 kbit/s more often took a stride, which delayed a shed beyond 1 s in 22 of 60 simulated runs, against 11 without the rule and 10 with it.
A lower priority for polls was not tried: a certifier counts a timeout from the time at which it queues the poll.

**Cost,** derived: on a saturated link, a decision waits for a few acknowledgements of 30 to 130 bytes.
