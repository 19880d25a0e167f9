# T4: checks were loosened after failing runs

Partly fixed. A model's reading of the journal found it. This review is model-labelled, by a model that wrote none of the checks; [another](../review-of-replaced-tests.md#third-review-through-f14e052) has reviewed its own changes.
All runs are simulated, except those of the audit.

**Cause:** a failing run led to an exemption, and no later run tested whether it was still needed.

## Method

A scratch build had a switch for each exemption. With all of them off, it ran 1,600 campaign seeds with up to 24 or 40 controllers, and 1,000 with permanent kills.
The campaign seldom has a lossless slow link, so 342 further scenarios had crashes and outages on declared links of 64 to 1,000 kbit/s and 5 to 100 ms. Each failure was repeated with single switches.
Large clusters ran only in the acceptance tests.

A wrong guess: those scenarios were 400 at first, and 46 failed even the loose checker. But `sim` accepts networks that `init` refuses. Without them, 15 failed, by T1 and T2.

## Removed

| Exemption | Failures without it |
|---|---|
| No round bound if a queue exceeds 150 ms within 10 s of a fault | None, but for one network that `init` refuses |
| Twice the limit on a slot's datagrams during a backlog | None |
| The recovery check omits a decision that no survivor stores | One, which the final read-back reported anyway: permanent kills, seed 43000727, without the restarts after disk faults. Not traced; it resembles [D4](d4-reported-decisions-unreadable.md) |
| The audit's `hold` ends under a higher confirmation count | [H11](h11-raised-confirmation-ends-hold.md) removed it, but `missed-epochs` still avoided the confirmed rise. With that rise, bdbd3e2 fails and this release passes (one run each, 25 processes) |
| The test of lossy relays has no single one | None |
| The comparison with the kernel's counts may skip in CI | None |

## Open

**A link may be sent twice its budget during a backlog,** because catching up is not paced. We made this strict too, and went back: no campaign run failed, but one of the 342 did,
and so did 2 of 24 seeds of a case of `TestTightNetworksReturnToServiceAfterAnOutage`. All had a budget of 32. `TestKnownIssueBacklogExceedsTheIngressBudget` runs the strict check. Pacing was not attempted here.

**A fast site is sent more than its budget just after many of the few fast sites fail.** The bypasses reach a site that also collects votes.
`TestKnownIssueBypassesExceedTheBudgetOfAFastSite` searches the seeds for such a slot. One had 163 datagrams against 160, of which about ten concerned the action certificate.
At f25f110d, 4 of 11 seeds exceeded the budget, with at most 168. With action certificates 5 do, with at most 209.

## Kept, because the strict check is wrong

| Exemption | Failures without it | Reason |
|---|---|---|
| A restarted controller is down for L+1 slots | Some, on slow links | Its previous process can have voted that far ahead, and an old disk would not show it. An earlier vote risks promise 1 |
| A bare majority needs its restarted members to have caught up | None | [No other acceptor can vouch for them](../lost-disks.md#old-disks) |
| No fall is required while marks are late | 4 | A certificate after an outage marks earlier slots, which had no census |
| Nor while a group is stale, empty or unverified | Not run | A fall could lose a confirmed hold ([quorums](../hold-quorums.md)). The remaining waits are N26 |
| A slot without an output may skip a step | None | The next slot can continue the one before it |
| Three allowances for drift above 100 ppm | None | It is beyond the assumption, and an isolated controller [cannot detect it](../clock-verification.md) |
| A faulty acceptor's clock gets one more round trip | None | With a slow peer it forms a majority, as it would if the fast peer were the wrong one |
| A step's error lasts for 2 s after it is undone | None | A paused process has stated its validity by the stepped clock |
| A site may be disarmed by an outage of its own link | None | Its lease must end without datagrams |
| Joining and leaving sites do not count toward `max_excluded` | 10 of 600 | That is the specified rule. Otherwise adding sites would disarm the cluster |
| Without slack, the campaign keeps fewer than t acceptors down for good | 48 of 500 | The wait for a restarted acceptor, as in the second row |
| Links that `init` refuses end at slot 279 | Not run | By the capacity formula, they cannot carry a slot's traffic in 250 ms. That formula is conservative |
| The audit allows 8n datagrams in an emergency, and 5 s for a fall during faults | Not run | Replication is linear, and a census must wait for a crashed site's timeout |

`--permanent-kills` stays a separate mode, because it makes no changes of the configuration. Of its 1,000 runs, 4 failed the ordinary checks, against 2 of the 1,600 others. CI runs 20.

## The epoch checks and the audit's steps

These had no review. Their tests break each kind of rule with a record, and reading found no rule that accepts a wrong epoch, member or output. These gaps remain:

- The audit takes any failure of a mistaken or losing `config apply` for a refusal, whatever its cause.
- `out-of-service` does not tell a refusal from an unconfirmed write.
- The checker accepts a total that is exact for the members of either of two slots, and skips the cost of slots in which a site runs before it is added.
- A site is exempt from `max_excluded` from the request for its removal, even if that change fails.

## Not changed

CI still has no `-race`, no large Spin sizes and no large campaign runs, and no test simulates most files of scenarios/emergency.

## Failures of the ordinary checks in these runs

| Seed | Result |
|---|---|
| 42000436 | The checker's fault, traced by another model: after 54 slots without an applied one, it took the action delay for 1. It now keeps the last one, which loosens a rule (`TestActionDelayOutlastsALongOutage`) |
| 43000723 | The output stopped falling with t dead, on 6 of 6 seeds. At ab54443 it passes on 7 of 7; the fix was not identified. `dead-sites-with-expired-requests.yaml` |
| 44000980 | **Open,** as N104. A fall is about 5 s late, on 1 of 7 seeds. With two replicas shut down, three writes are unstored in one slot, so their bounds are unlimited. One of those sites is then cut off. It is in testdata/known |
| 42000037 | **Open,** as S20: `TestKnownIssueBurstsInvalidateOutputsWithMaxFaultsDead`. 44000295 had the same symptom |
| 43000156 | A site on an undeclared 64 kbit/s link stayed fenced. Not traced, and later commits pass, perhaps only by their draws |
| 43000661 | T1 |

After the removals, 500 further seeds with up to 40 controllers passed, and so did all acceptance tests.
