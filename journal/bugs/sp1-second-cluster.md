# SP1: old or empty disks started a second cluster

- **Found by** model testers of the documented limits and of the operator's tools.
- **Symptom:** two armed clusters, valid at 0 and at 50,000 kW, and slots with two outcomes. Sites that were not added yet advised `resume`,
  which succeeded. The three original sites of a grown cluster needed no command once they were restored from backups.
- **Cause:** a peer that could not be authenticated or addressed counted as absent. Members ignored the requests of non-members, and an old
  configuration has no key for an added site, so the announcements of [D2](d2-second-cluster.md) were dropped.
- **Fix:** an [announcement](../../docs/protocol/restarts.md#announcements) states the sender's epoch and newest slot. One that is newer than
  all that a read has found prevents a start from copies, tokens or `resume`, whatever its tag. Members also answer an unknown reader with one.
  Without any data, `resume` needs an answer from one of the lowest ids, because new sites have the highest.
- **Tests:** `newer_peer_test.go` in `internal/protocol`; repro/resume/resume_at_unadded_sites_starts_second_cluster.py and
  restored_original_sites_start_second_cluster.py; random_starts_from_old_state.py there, with any `--seed`.

## Options

| Option | Verdict |
|---|---|
| Any datagram with an invalid tag prevents the start | One mistyped key would stop a first start, and one site with a lost key a restore of all directories |
| Sign the announcement with the cluster key alone | A restored host can have an old cluster key too |
| Adopt the announced epoch | Anyone could then fence a cluster. Only an authentic reply names an epoch |
| Forget an announcement when its sender falls silent | A link that fails for 10 s would start the second cluster. Only `resume` overrides a silent peer |
| Put the count of members into `config show` | Files that exist lack it. The order of the ids needs no file |

Random runs on real processes found three gaps in the first version, in 3 of 100 runs. A lone survivor announced only once per second, which missed the
listening time. The answer to a restored site went to that site's newer address. And an acceptor with a token did not ask the others again for what they had heard.

A model tester of this fix found that a new cluster then waited for `resume` if it had heard an old one at the same addresses
(repro/resume/first_start_waits_after_other_cluster_stopped.py). Tokens that are no copies now wait only while that peer runs.

## What remains

Call the restored or empty acceptors R, and the other sites S.

| Run | Events | Required |
|---|---|---|
| 1 | The cluster consists of R. All its directories are moved, or lost and resumed | Continue |
| 2 | The cluster has grown by S. R is restored to its earlier state, and no datagram of S arrives while R listens | Wait |

R has the same files and datagrams in both. Run 2 needs S to be stopped or cut off, or R to be unknown to S at its present addresses and to know no site of S.

## Cost

Derived from the fix: a start from copies or by `resume` ends no sooner than 3 s after the process's start, 7.5 s with 1,000 sites and t = 30,
and at most 16.5 s. A stall adds about one datagram and its reply per slot and acceptor. Whoever can send datagrams to a waiting acceptor can prevent
these starts; the status names the id that it claims. A cluster that has removed its first three sites sends each one datagram per second.

## Copied tokens

A [model-labelled review](../review-of-stated-limits.md) found that copied tokens still started a cluster at 0 kW if no site with data was heard, although the controller recognized the copy.
On three real processes, that took 3 s.

- **Fix:** a copied token counts as none, so the cluster waits for `resume`. The listening time of such tokens is deleted.
- **Cost:** a local cluster whose directory was copied, or written by an earlier release and never started, needs `resume` once. The documented installations copy no tokens, and need it already.
- **What remains:** a disk image or a snapshot keeps the token's inode, and a file system without birth times gives no identity. Such a token equals the original.
  Its acceptors do not listen, so they can start beside a running added site (`TestKnownIssueTokensFromADiskImageStartASecondCluster`, simulated). 
  **Attempt:** listening at every first start made that test pass, at 3 s or more for each start. Six other tests of `internal/protocol` then failed, and their causes are not traced, so it is not in the code.
- **Tests:** `TestCopiedTokensWaitForResume`. `TestRestoredTokensStartNoSecondCluster` now starts with the state that a copy gives.
  repro/resume/first_start_ignores_running_sites.py restores hard links, so that it still tests tokens that count.
