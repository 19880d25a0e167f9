# N366: a request equal to the output ended a release, or the wait for one

- **Found by** a model tester of the policy, on real processes.
- **Symptom:** a request of exactly the output began and ended in an outage. The last step of a release then never came. If load was waiting for a release, and `restore_only_on_release` was turned off in that outage, it was restored. With 1 kW more, both were right.
- **Cause:** a demand that reaches the output ends both, and only an unapplied rise or step deferred that.
- **Fix:** a demand that can be stale does not end the wait. While the cluster is disarmed, a demand that rises to the output suspends the release, as a rise does.
  A controller with an equal output does not apply such a withheld state, because its census would end the release.
- **Cost:** after such an outage, outputs can be invalid until one census has run.
- **Tests:** `TestEqualRequestInAnOutageKeepsTheWaitForARelease`, `TestEqualRequestEndsAReleaseOnlyIfItOutlastsTheOutage` and `TestEqualOutputDoesNotApplyAStateThatSuspendsARelease`; the two `equal_request_in_outage` scripts in repro/policy.
