# N250: an authorization outlived the order that bounds it

- **Found by** a model tester of the core, on real processes, in three ways. All need `restore_only_on_release`.
- **Symptom:** a timed order of 100,000 or 150,000 kW restored all load without a release. It expired while it waited for a step interval, during the pin after a change of the policy, or within a withheld rise.
- **Cause:** [N231](n231-deferred-order-expires.md) and [N198](n198-short-order-expires-before-its-fall.md) extended an order for a list of reasons. In any other case the authorization went on without it.
  That included every order that expired between two of its own steps, which the lockstep reference and the checker both required to fall to 0 kW.
- **Fix:** an order of at most the applied output lasts as long as its authorization. One within a rise still expires in an outage, so that it is not shed afterwards.
  If that rise turns out to be applied, the order is reinstated from `unappliedRise.orderKilowatts`, without its origin.
- **Built and replaced:** revoking the authorization at that expiry. The output then stayed at 300,000 kW until another command.
- **Checks that were wrong:** `computeFinalOutput` and the checker now require the fall to end exactly at the order's value (`TestExpiredOrderEndsItsStepsAtItsValue`).
- **Tests:** `TestTimedOrderBoundsEveryStepOfItsFall`, `TestOrderThatExpiresWithinAWithheldRiseBoundsItsFallOnceThatIsApplied`; short_order_in_step_interval_restores_all, policy_change_outlasts_timed_order and outage_unbounds_order_within_rise in repro/policy.
  `TestRandomOperationsRestoreOnlyWhatACommandAllows` mixes commands, rises, outages and changes of the policy. It reported 46 errors in its 400 sequences before N250 to N252, and none in 10,000 afterwards.
- **Cost:** the status shows such an order beyond its `slot_count`, for as long as its steps take. A coordinator of e768466 still lets it expire.
