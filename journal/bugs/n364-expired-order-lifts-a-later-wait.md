# N364: an expired order lifted a later wait for a release

- **Found by** a model tester of the policy, on real processes.
- **Symptom:** an order of 200,000 kW expired during its steps, and `restore_only_on_release` was then set. The output went on to fall below the order, without a release.
- **Cause:** without that key, the order's authorization outlasted the order, and then looked like that of a release.
- **Fix:** the authorization ends with the order that bounds it. The minimum hold stays lifted, so the steps go on under the old policy.
- **Cost:** after such a change, the output waits where it is, which can be above the expired order.
- **Tests:** `TestExpiredOrderDoesNotLiftALaterWaitForARelease`; `expired_order_lifts_later_wait` in repro/policy.
