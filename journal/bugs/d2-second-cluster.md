# D2: empty disks started a second cluster

- **Found by** a model tester of configuration changes.
- **Symptom:** three original sites of a grown cluster were valid at 0 kW beside six at 50,000 kW. After t was raised, four cut-off sites did the same to the history.
- **Cause:** the evidence for a first start came from the cluster file: its members, and its t.
- **First fix:** from epoch 2 on, members take turns to announce the cluster to each absent one, once per second. A first start without tokens needs a majority of the controllers, waits 3 s for announcements, and reads again. For one with tokens, see [N7](n7-first-start-ignores-running-sites.md).
- **Tests:** `TestOriginalSitesOfAGrownClusterStartNoSecondCluster`, `TestEmptyDisksStartNoSecondClusterAfterMaxFaultsHasRisen`; repro/resume/*_second_cluster.py.
- **Cost:** without tokens, 501 of 1,000 controllers must run instead of 91, and real processes were valid after 4.3 s instead of 0.7 with 3 controllers, and 6.3 s instead of 2.0 with 100 (one run each).

## Empty disks are no longer evidence

That fix left a case. If the first sites of a grown cluster are empty and cut off from all others, they see exactly what they saw at their first start:

1. Five sites run for the first time, with the file that `init` wrote.
2. The cluster has grown to twelve and sheds load. The same five have the same file and empty disks, and hear only each other.

We had concluded that they must start in both runs. They can also wait in both.

| Option | Verdict |
|---|---|
| Require every site of the cluster file | Run 2 meets that. `BROKEN_ALL_EMPTY_IS_FIRST_START` in `disks.pml` fails |
| Wait longer for announcements | A partition can outlast any timeout |
| Install the tokens too | `/etc` is read-only for the service, and an archive that has tokens brings them back with each reinstallation |
| A separate command for a first start | It would be `resume` under a second name: that already starts from the newest state found, or from none |
| Tokens, or `resume` | **Chosen.** The count of empty disks, its quorum and the 3 s wait are deleted |

The cost is one command per installation. `init` with `node`, `up` and `run` have tokens, and are unchanged.

The status names a first start unless the controller has seen data or a used token, its own or a peer's. Acceptors ask all sites, and their probe replies pass the result on.
The tests are in `first_start_wait_test.go`.
