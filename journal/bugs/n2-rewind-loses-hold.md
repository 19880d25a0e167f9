# N2: a rewind lost a standing hold

- **Found by:** a model tester of the operator's tools.
- **Symptom:** under the wrong clocks, a source replaced a short, high proposal by a long, low one while a replica was down. After the rewind the first won, and expired.
- **Cause:** the rewind gave both requests the same first slot, and of two such the higher wins.
- **Fix and cost:** those of [W10](w10-rewind-changes-holds.md).
- **Tests:** `TestRewindKeepsEachHoldAsItWas/replaced`; `rewind/rewind_loses_replaced_hold` in repro/.
