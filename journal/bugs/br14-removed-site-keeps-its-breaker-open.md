# BR14: a site that was down during its removal keeps its breaker open

A site with an open feeder is killed, removed, and started again. It learns of its removal and adopts 0 kW after the release, but commands no `close`.
Core and edge sites behave alike. The fleet view shows the load as stranded.

**Cause:** `Feeders.FollowRemoval` closes breakers only if this process has read its inhibits. A removed site cannot read the register, and a `close` without it could move an inhibited breaker.

**Not tried:** a member could send the site's inhibits together with the news of its removal.

**Test:** `repro/feeders/site_down_during_removal_stays_open.py`, an expected failure. It passes if the site keeps running.
