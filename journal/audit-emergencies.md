# Auditing emergencies

This is a model-written audit, from the documents and the replies alone. [The previous one](audit-outputs.md) found no wrong output in b1f4541. Its load had
a few dozen short proposals, a confirmation count of 1 and no command but the release. Its rule for holds was the builders' own: only a winner holds.
All runs used real processes on one 32-core host, which other work kept busy.

## The rule for an output

| Option | Result |
|---|---|
| A second implementation of the reference specification | Independent, but 600 lines of the same logic |
| An expected value written into each step | Checks nothing between the steps, nor under random load |
| **The lab's `bounds` package, fed from the clients' record** | Chosen. It needed several sources for one site, and a range for the first slot, because a Modbus reply names none |

The price is that a mistake in `bounds` blinds the lab and the audit alike. So four simple rules stay beside it, with no shared code: `hold`, `hold-end`,
`release` and the new `shed-time`. The bounds also wait for marked slots, and so say little about a cluster that has stopped; `shed-time` uses the wall clock.
Replica groups are the one input that no reply has. The bounds allow exactly one output in about half of the slots.

## b1f4541

| Step | Controllers | Check, failed slots | What equipment saw |
|---|--:|---|---|
| `lower-while-cut` | 15 | `lower-bound` 13 | The output fell below the master's new request |
| `lost-offer` | 15 | `lower-bound` 2 | 0 instead of 60 GW for one slot, in both attempts |
| `dead-runner-up` | 9 | `lower-bound` 26 | 0 instead of 60 GW, in both attempts |
| `superseded-writes` | 15 | `lower-bound` 13, `hold` 11, `shed-time` 3 | 0 instead of 50 GW |
| `misfire`, confirmation 3 | 15 | `upper-bound` 5 | A dead site's 90 GW instead of 0 |
| `block-absent-site` | 15 | `validity` | The site's old request was decided again after the unblock |
| `delayed-release` | 15 | `lower-bound` 9 | The older release ended an order of 70 GW |
| `orders` | 15 | `upper-bound` 8, `command-reply` | An expired order still shed; a blocked controller accepted one |
| `beyond-max-excluded` | 20 | `command-reply` | 200 for an order that nobody could apply |
| `old-output` | 20 | `armed-current` 1 | Armed at 0 instead of 90 GW |
| `lost-quorum-disk` | 7, t = 3 | `lower-bound` 46 | 0 instead of 50 GW. At 20 controllers the committee has slack, and the step passed |
| `emergency-restart`, confirmation 3 | 1,000 | `shed-time` 27, `upper-bound` 5 | 0 although 47 GW stood. The disk was overloaded (below), so this row proves little |

Three steps passed at first. The first version of the emergencies passed at 100 controllers: a third of the sites shared the highest value, so one
hold served throughout. Values are now drawn again at each change. That version still passes at 70. It failed `shed-time` in 17 slots at 140, and
`armed-current` in 1 at 150, both on a starved host. Loopback has no rate limit, so it cannot show the lock-up by long votes. In `dead-runner-up` the output fell to 0 unnoticed: later marks of the old slots
excluded the dead site, and the audit took that for an absence at the time. Now only a slot's first mark counts. `minority-vote` still passes, in 3 of 3 attempts.

## Review of the tolerances that the previous audit loosened

| Tolerance | Verdict |
|---|---|
| `lease`, from 400 ms to the next due slot | Kept. It is the documented lease, and `mark-live` checks its purpose without a constant |
| 1 ms on `valid_until` and `applied` | Kept. The measured errors were 39 and 80 µs, and promise 4 allows 4 ms |
| 39 ms for a controller with a wrong clock | Kept. It applies only while `disarmed` requires that controller to be neither armed nor valid |
| `undeliverable` skipped every partition of more than t | **Restored.** It also excused the side without a quorum, whose acceptance of proposals was a known fault. A partition is now charged to that side |
| `output-on-time` skipped unchanged slots | **Tightened.** At 1,000 controllers a poll sees one slot in three. Such a slot is now due two slots later, as documented |

`output-on-time` also skipped the 2 s on each side of a change of the action delay. Now the slot, or a newer one, must be applied by the longer delay, and a
reported delay covers only its own length and one slot each way.

## A fault of the new code

A superseded HTTP write of 0 ran once, at 1,000 controllers, and lowered the output. The first guess blamed host lag between the audit's write and its close.
With both in one segment, 64 of 64 writes were refused, and that version of the step was committed. It hid the fault: with 5 ms between them, 6 of 6 HTTP writes ran
in a cluster of five. The newer write had come on a pooled connection within 10 ms of the delayed connection's opening, so the write guard did not wait for the close.
It now waits in that case too, unless the connection is new. The step delays its close by 3 ms, and permits the write only if host lag made that more than 20 ms.

## Failures that were the audit's

| Finding | Cause | Change |
|---|---|---|
| `validity` in the slot of each release | A new rule, and a wrong guess: that slot may still decide the proposal that it ends | From the next slot on. `release` covers that slot's output |
| `output-on-time` in steady slots | A new limit of one slot, where the documented one is two | Two |
| `highest`, 4 of 430 slots on mixed links | While requests fall, an unchanged one below the previous setpoint is not offered again | It binds the output, and every other proposal the setpoint |
| `counts-present` after `wrong-clocks` | A controller whose clock jumped back is named as uncounted for 32 s. The guarantees allowed that, without a duration | Only those controllers may be uncounted, for that long |
| `hold`: a refused slot keeps the output | No longer the policy | The lower bound replaces it |
| `hold-end` allowed 2 s always | A fall now waits for word of every site | 5 s during faults |
| `quorum-decides` in `lost-quorum-disk` | It counted an empty disk for the quorum | Not until 2 s after the outage |
| `healthy-included` in `partition-halves` | The fault was charged to the side with the quorum | The other side |
| `counts-flag` with 536 ms of host lag | A start was stamped after the process ran | Before it, which makes `restart-time` stricter |
| `output-depth` in a reply just before a kill | The kill dropped the `known` event | There, the reply's own `known_depth` counts, which is now checked in every reply |
| `counts-linear`, 17 of 543 slots at 1,000, up to 8,445 datagrams | The limit of 7n predates replication, which the design allows about n more | One more for each site with a standing request. 5 slots still exceed that, all during host lag |
| `healthy-included`, 10 acceptors 1.1 s after `lost-quorum-disk` | They had restarted without a quorum, and the guarantees count them as down | Until first live, and at most 2 s after the outage |
| `validity`, a released request of 0 kW in the next slot | The release was decided after that slot's cut-off | Only 0 kW may follow, until its controller has the decision |
| `output-depth` while all were fenced | The narrower window missed delays that no live controller reported | Reports bridge such gaps |
| `counts-kernel`, 21 datagrams in the wrong slot | The sample was taken 3 ms before the boundary | Within 0.5 ms |

## 1,000 processes

With the data on the host's one disk, an emergency overloaded it, since every controller syncs its requests in every slot. The load average reached 1,300,
an unrelated cluster of 25 reported slow disks, and the restarted cluster did not become live. The audit does not test fsync, so it belongs on a tmpfs.
There, service was back 0.43 s after `emergency-outage` instead of 4.1 s. Limiting the audit's scheduler threads and collections took it from 1.6 to 0.9 cores (one sample each).

Two later runs were starved by other work, because `nice` has no effect between sessions under `sched_autogroup`. In one, with a median host lag of 168 ms,
the action delay rose to 13 and a standing request stayed unshed for 28 s. With priority, 753770d ran 29 steps and 1,389 slots in 399 s, checks included, at a
median host lag of 8 to 11 ms. Its only wrong output followed the superseded write above. `deadline` failed in 2 slots, at 156 and 158 ms, during host lag.

At 633c256 every step passed at 30 controllers, divided among the confirmation counts 1, 4, 6 and 7, in 2,245 slots.
At cdc4850, with 26 controllers and the counts 1, 2, 5 and 8, only `highest` failed, in 1 of 2,250 slots, during 14 ms of host lag.
