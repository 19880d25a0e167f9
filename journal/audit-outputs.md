# Auditing outputs

This is a model-written audit. [The first one](audit.md) passed 9b27cf8, which gave two valid outputs and restored load when a proposer died.
It had three blind spots: every proposal had a unique value, the network had no faults, and its rule for an output was the builders' own
("the decision of the slot that ended last"). The new checks start from what equipment reads. All runs used real processes on one shared 32-core host.

## Injecting faults from outside

| Fault | Options | Choice |
|---|---|---|
| Links | `netem` is not in this kernel. A UDP proxy would carry every datagram of 1,000 controllers, and break the comparison with the kernel's count. The hidden `--lab` flag is the product's own code | Routing rules by port range into a TUN device. Only impaired datagrams pay for it |
| Clocks | A time namespace cannot offset `CLOCK_REALTIME`, and `LD_PRELOAD` does not reach a static binary | Replace `clock_gettime` in the child's vDSO. It works on an unmodified release, but only on amd64 |
| Late certificates | Delaying all of a controller's datagrams only fences it | Select by the kind byte, and fail if none matches |

The first delays, 420 ms and then 560 ms, did not reproduce the two valid outputs on 9b27cf8. Certificates then arrived 486 ms into their slot,
before the second boundary, or were not used at all. 420 to 520 ms does. These runs had 40 to 60 controllers and `--declared-delay-ms 20`, for a longer lease chain.

A Modbus write to a random controller leaves a hold for ever, which would pin the output near its maximum and blind every output check.
So the load has three masters, which keep writing.

## 9b27cf8

Absent fields take the old meaning (`armed` is `live`, the action delay is 1, a slot's output comes from `applied` events), so they cause no finding.

| Step | Check | What equipment saw |
|---|---|---|
| `late-certificates` | `valid-equal`, `valid-output` | Valid at 100 kW and valid at 200 kW in one slot; 17 slots of 40 |
| `silent-master`, `dead-proposer` | `hold` | The output fell from 60 GW to 0 |
| `two-sources` | `hold`, `highest` | A Modbus write of 0 cancelled the operator's proposal |
| `one-slot-crash` | `valid-in-time` | Applied, and never valid |
| `long-gap` | `output-catch-up`, `output-kept`, `undeliverable` | The older output after 2 s of being live; none after a restart; 200 for a proposal without a link |
| `beyond-max-excluded` | `disarmed` | Valid, although nothing could be applied |
| `wrong-clocks` | `proposal-reply` | A proposal accepted for a slot 60 s ahead. It is a race with the first clock check, won in 2 of 5 steps |
| `duplicate-id` | `validity` | The copy set the setpoint in 19 slots |
| `edited-cluster-file` | `mistake-refused` | It started |

`release-reply` fails there only because the request does not exist. With `--declared-delay-ms 20`, `lease` fails there too, because that release had another formula.

## Checks that changed

- `lease` allowed 400 ms. The new lease ends shortly before the next slot is due, so that is the limit: 500 ms at an action delay of 1. `mark-live` checks what the lease is for.
- `valid_until` is up to 39 µs past the boundary, and an `applied` time up to 80 µs before it, from converting a monotonic time. Both now have the 1 ms of other event times.
- A fenced controller with a wrong clock follows the committee's time, 1.4 ms early in one run. It has the documented 39 ms.
- `undeliverable` first covered every cut. That was wrong for the half of a partition with a quorum, and for a controller that can still send.
- `output-on-time` needs a slot to be applied on time only if it changes the output, because an unchanged slot's certificate may come later. The output must still be valid.
- `reason` goes with `armed` instead of `live`.

## The new engine

| Commit | Run | Slots | Wrong answers | Timing checks that failed without host lag |
|---|---|--:|---|---|
| 6bad4e6 | 150, seed 11 | 1,312 | `undeliverable` 3 slots | `valid-in-time` 60, `output-on-time` 40, `proposal-accepted` 8 and `healthy-included` 2, all for one controller after `slow-links`; `quorum-decides` 18; `counts-present` 18; `deadline` 1 |
| 21a9dd7 | 75, seed 12, `--mixed-links` | 1,248 | None | `deadline` 1, at 150.8 ms |
| 21a9dd7 | 25, seed 13 | 1,228 | `undeliverable` 4 slots | None |
| 98bdc00 | 150, seed 21 | 1,247 | `undeliverable` 1 slot | `counts-present` 36; `quorum-decides` 18; `deadline` 7, up to 166 ms; `counts-linear` 7, after lost disks; `output-on-time` 7 |

1. A cut-off minority that contains acceptors accepts proposals.
2. A controller whose link turns slow can be unlisted five times before the link is measured. Flap damping then keeps it out for 20 s, 17 s beyond the repair.
3. With 61 of 150 down and every acceptor up, up to 11 controllers get no decision until the repair.
4. A controller whose clock was 60 s ahead stays uncounted after the correction.
5. Three slow links of 30 raised the action delay to 15 slots, and healthy decisions to 616 ms. At 21a9dd7 the delay peaked at 5.
6. While the action delay fell after `slow-links`, one controller's lease lapsed for 58 ms at each of six boundaries.
