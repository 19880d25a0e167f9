# N126: a rise that nobody applied ended the wait for a release

- **Found by** a model tester of `resume` and `rewind`.
- **Symptom:** `restore_only_on_release` was turned off while 50,000 kW waited. A higher request began and ended in a disarmed cluster, and the output fell to 0 kW. `resume` did the same.
- **Cause:** any demand that reached the output cleared the wait, and the new policy did not set it again. The recovered floor is such a demand.
- **Fix:** under a policy without the key, only a release or an order ends the wait. The state follows unapplied rises while it waits, so that they are dropped.
- **Not chosen:** ending the wait when a rise is applied. The waiting load would still return without its release.
- **Tests:** `TestUnappliedRiseKeepsTheWaitForAReleaseOfAnEarlierPolicy`; repro/policy/release_wait_lost_after_policy_change.py, also with `--resume`.
- **Cost:** load that is shed on top of the waiting load waits for the same release. The checker had the old rule too, and no longer requires that fall.
