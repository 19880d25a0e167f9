# N205: the upgrade disarms a cluster whose added sites have never run

Open. No fix was attempted.

- **Found by** a model tester of the operator's tools.
- **Symptom:** three sites were added under bdbd3e2 and never started, with `max_excluded` 2. After the upgrade the cluster is disarmed until they are started or removed.
- **Cause:** bdbd3e2 kept that set only in memory ([N42](bug-n42-restart-forgets-added-sites.md)), so it is lost at the full stop.
- **Test:** repro/operator/upgrade_disarms_with_added_sites.py, an expected failure.

The history's lists of excluded sites could hint at the set, but they have gaps and are pruned, and a wrong guess exempts a site that has equipment. The upgrade steps now say to start or remove such sites first.
