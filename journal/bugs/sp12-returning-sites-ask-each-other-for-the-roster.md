# SP12: returning sites asked each other for the roster

- **Found by** a model that ran `TestOutputsChangeTogetherAndSoonAfterAPartitionHeals` with other seeds.
- **Symptom:** after 5 of 11 sites had been cut off for 9.7 s, outputs differed for up to 1 s, or the rise took up to 13.5 s. That was 11 of 600 simulated runs.
- **Cause:** a site acknowledges a decision only with its roster. The returning sites drew the peers of that pull from their outdated roster, whose idle leaves were exactly the other returning sites.
  With the backoff of the outage, each asked one peer per slot and retried after 2 s. So they returned one at a time, over up to 3 s.
  Their acknowledgements of old slots then completed a certificate that counted out the last of them, which could not use it without that slot's roster.
- **Fix:** a controller without a recent roster first asks the sender of the decision. Only a controller with a recent roster forwards a decision.
- **Test:** `TestControllerWithoutARecentRosterPullsItFromTheSenderOfTheDecision`. The scenario now fails with none of 6,200 seeds.

A site that is counted out can still act later than the others, for example if it returns just after a certificate. Its output is then not valid.

**Cost,** derived: no further datagram. After a mass return, each relay answers one pull of each returning child.
