# T5: promises were weakened, and the documents contradicted each other

Partly fixed. A model's reading of the documents found it. This review is model-labelled, by a model that wrote none of them.

**Cause:** a failing run led to a sentence in one page, instead of a fix or a failing test.

## The exceptions from b1f4541 to bdbd3e2

| Exception | Now |
|---|---|
| A large cluster may never start; a higher confirmation count ends holds; displaced requests, an old disk or over 16 stale sites lose a confirmed hold; full tables end holds; two committees' clocks | Removed by S5, H11, H1 to H4, H12 and D14 |
| A joining member that is down counts as a lost disk | Only if it has never run this release |
| Campaign runs fail; a cluster can stay fenced; slots exceed the round bound; an unconfirmed write is lost; output and record differ; delayed writes; an old output after a restart; a short pause is counted out; a second cluster | Open, with expected failures: S6, S13, T1, H1, D13, H13, N12, R5, D9, S21, D2 |
| `hops` is 0, and a slot without a timely successor has no counts | **Open.** Counts travel only with the next acknowledgements. `TestKnownIssueLateSlotLacksCompleteCounts` |
| A controller is uncounted for 32 s after a clock jump | [Fixed](fi6-slots-lack-counts.md#a-corrected-clock) |
| Marks above depth 1 wait until crashes end | **Open.** A [timeout certificate](../timeout-certificate.md) may state only one level. `TestKnownIssueDeepMarksWaitUntilTheCrashesEnd` |
| Without slack, a restart with t down stops the cluster; a restarted controller counts as down; recovery needs more acceptors after restarts; one old and one empty disk of three; `resume` | No fix exists while old disks are tolerated: [they look like kept ones](../lost-disks.md) |
| Fast drift is fenced late; a majority's wrong clocks expire requests | No fix exists: clocks that err alike confirm each other |
| A crash loses counts; an earlier committee's slots stay `pending` without its acceptors | The data exists only at the absent controllers |
| A fall waits for a census; a setpoint can be below the highest proposal; late slots close as `refused` | Within the brief, which allows any proposed value, a delay and a refusal |

No fix was attempted for the two open rows. None affects equipment. The corrected texts have no cost, and each fix in the first row states its own.

## The contradictions

| | Subject | Resolution |
|--:|---|---|
| 1 | Agreement and clocks | It needs clocks only if over K disks are lost too. Deployment now says so. See [below](#agreement-clocks-and-lost-disks) |
| 2 | `pending` for a reported slot | The stronger holds since D4, but for a stalled or failed disk (D13). The audit names that exception |
| 3 | The audit's checks lack exceptions | They stay strict, and its page says so |
| 4 | t+1 rounds at any size | Both checkers keep the stronger bound. Exceeding it is T1 |
| 5 | A command after 4 s | It is applied in a slot of those 4 s, which can be decided later. The client's comment says so |
| 6 | Votes after `fsync_error` | The stronger holds. 2,600 simulated campaign runs had no restart after disk faults, and none failed for lack of votes |
| 7 | Copies as a rollback | Never. The last such advice is deleted |
| 8 | A clock step | It fences; a majority's common step is followed. The rewind page says so |
| 9 | 16 or 25 ms | The stronger: 16 ms, as `TestStepFencesAtOnceOnASlowLink` asserts. 25 includes 100 ppm of 90 s |
| 10 | The time of a fall | 500 ms in a simulation of `emergency/restore`. The 250 counted from the slot with the lower output, not from the request |
| 11 | A corrupt disk is repaired | Unless both copies of its identity are lost, because it could then be another controller's |
| 12 | The default of `max_excluded` | The code caps it at (n-1)/2, also in the lab |
| 13 | The exit status | The sentence meant the verdicts |
| 14 | 7n or 20n | The mean, and a slot with repairs. The page now has the 10n of a lossless slot too |
| 15 | Host problems; an order | The client lists all nine, and calls an order a lower limit |
| 16 | The campaign's lost disks | They can exceed K. The checks stay strict, and the page says so |

## Agreement, clocks and lost disks

No fix exists for over K old disks together with clocks that go back. This argument is a model's. The committee has 2M-1 acceptors, of which M are a majority.
Divide them into O with K+1 members, D with M-K-1, and C with M-1. D has at most t. At time T, C and all controllers outside the committee lose power. Slot s begins a minute after T.

| Run | Events | Required |
|---|---|---|
| Within the assumptions | O and D lose power at T too. All but D start 30 s later, with their disks and correct clocks. A client proposes y for s | Decide y in s, because at most t are down |
| Beyond them | O's disks are copied at T. O and D, a majority, decide and report x in s, and lose power. O gets the copies. All but D start with clocks that read T + 30 s. A client proposes y for s | Do not decide y |

After the start, every running controller has the same disk, clock and datagrams in both runs. So if a majority decides, and the cluster restarts without an operator, s is decided twice.
With K old disks, O and C are one short of the M+K answers that a restart needs, and any member of D shows the horizon. With clocks that do not go back, s is in the past.
Larger quorums only move the limit, and use up the slack or stop the cluster with t down. If all disks are copies, even the answers of all are equal. Only a counter outside the disks could tell.
`TestAssumptionsAreNecessary/horizon_beyond_slack` finds a second action in Spin.

## The controller outside a committee without slack

That argument does not cover the last controller of a cluster of 2t+2. Its horizon read could end with a bare majority. In the Spin model it then coordinates a slot twice if
it restarts, one acceptor loses its disk, and most clocks go back. With one more answer, Spin finds no violation in 271,983 states; `BROKEN_NO_RAISE_OUTSIDE_COMMITTEE` is the old rule.

| Option | Verdict |
|---|---|
| One more answer only while a replier is recovering | Spin refutes that rule: `BROKEN_QUORUM_RAISED_BY_RECOVERING` |
| No floor without the further answer | Not built. With t acceptors dead, the controller would stay fenced, and could not join the committee to replace one |
| The serving acceptor flags a bare majority | Not built. It changes the wire format |
| **Keep the floor, but do not coordinate until more than a majority has answered directly** | Chosen. Leases assume clocks that do not go back anyway |

The controller probes the listed acceptors in turn. Until enough have answered, it neither proposes nor drafts a roster, but it is live and its output is valid. A new term ends the wait, because no horizon read completes
after the next term has begun; the model does not cover that step. The test is `TestControllerOutsideACommitteeWithoutSlackCoordinatesOnlyAfterMoreThanAMajorityHasAnswered`.

**Cost:** t+1 more probes and round trips after each of its starts, and one coordinator fewer while t acceptors stay down. Simulated, with one seed, 400 slots and one restart of that controller:

| Controllers | Acceptors down | Slots within 150 ms, before and after | p50 of the decision, before and after |
|--:|--:|---|---|
| 4 | 1 | 100%, 100% | 34.3 ms, 35.3 ms |
| 8 | 3 | 100%, 100% | 44.0 ms, 44.1 ms |
| 62 | 0 | 100%, 100% | 67.5 ms, 67.5 ms |
| 62 | 30 | 98.75%, 99% | 65.6 ms, 65.8 ms |
