# N7: restored tokens started a cluster beside running sites

- **Found by** a model tester of the operator's tools, at bdbd3e2.
- **Symptom:** the acceptors' hosts were installed again from the directory that `init` wrote. A new cluster started without `resume`, and running sites fell from 70,000 kW to a valid 0.
- **Cause:** with tokens, only acceptors were asked for data.
- **Fix:** such a start polls the other controllers first.
- **Tests:** `TestRestoredTokensStartNoClusterBesideControllersWithData`; repro/resume/first_start_ignores_running_sites.py.
- **Cost:** a first start takes up to one slot longer.

It does not wait for the announcements of [D2](d2-second-cluster.md), which would add 3 s to every new cluster.
