# N1221: the checker requires a release that maintenance postpones

Open. **The output is correct**, and the checker is wrong. All runs are simulated.

- **Found by** the fault campaign, seed 4600111.
- **Symptom:** "too much load is shed: the output is 844908 kW, expected at most 0 kW", from slot 170 on. `5d674567` fails in the same slot, for the same reason.
- **Trace:** three sites have holds, under a confirmation count of 3. All restart and inherit them, and no source writes again. One site is then in maintenance.
- **Cause:** since [N742](n742-absent-timeout-ends-hold-in-maintenance.md), `absent_hold_timeout_ms` does not run while a site in maintenance has a hold, as the [manual](../../docs/policy.md#absent-and-restarted-sites) says.
  Package `specification` has no notion of maintenance, so `applyTimeout` requires the release.
- **Test (expected failure):** `maintenance-stops-the-absent-hold-timeout` in testdata/known.

| Variant of that scenario | Failed seeds of 20 |
|---|--:|
| Unchanged, also on `5d674567` | 20 |
| Without the maintenance | 0 |
| With the rule of N742 removed from `runPartialReleaseTimers`. Seed 4600111 then passes too | 0 |

The last variant brings N742 back, so it is no fix.

**Untried:** `Observation` names the sites in maintenance, and a possible bound at one of them advances `lastRequestSlot.latest`.
That relaxes an upper bound of the checker, so it needs a review. A certain hold there should also advance `lastRequestSlot.earliest`, so that the checker would detect N742.
