# N362: an order below an unapplied rise had no minimum hold

- **Found by** a model tester of the policy, on real processes.
- **Symptom:** as an outage began, a one-slot proposal asked for 200,000 kW, and a timed order for 100,000 kW. Equipment saw 50,000, 100,000 and then 0 kW, after 7 s of a minimum hold of 120 s.
- **Cause:** an order within a rise lifts the minimum hold provisionally, and dropping the rise revokes that. Here the output fell to the order, so nothing was dropped, and the order's own mark passed for that of the rise.
- **Fix:** if the first mark that covers the order's value is one of the order itself, the order is the rise, and the minimum hold applies.
- **Rejected:** revoking once the cluster is disarmed, which misses outages of under a second.
- **Cost:** if sites have applied the rise but the coordinators have missed its mark, the order's value stays for a minimum hold after the order ends.
- **Tests:** `TestOrderBelowARiseLiftsTheMinHoldOnlyIfThatRiseIsApplied`; `order_below_unapplied_rise_skips_min_hold` in repro/policy.
