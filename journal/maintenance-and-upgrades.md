# Maintenance, clean shutdown and upgrades

## The problem

A controller that stopped on purpose looked like a crash. The certifiers waited out its timeout, so each stop held every output for a slot or two, and could lose proposals that it relayed.
A rolling restart of 1,000 sites paid that 1,000 times.

## The design

A planned absence is a defect bit in the roster, one for maintenance and one for a shutdown. It needs no new message, and **no rule of leases or certificates has changed**.

1. The controller ends its lease, and requests the bit in its acknowledgements.
2. A draft that takes the bit also unlists the controller. It takes only as many as `max_excluded` and a majority of the acceptors allow, so concurrent requests cannot pass the limits together.
   The controller makes the same check first, to give the reason. One that loses a race takes its lease again.
3. Collectors and certifiers await it for L more slots, and it keeps its duties until then.
4. It then sends no acknowledgement, so work on its link cannot lower the levels of a certificate. To return, it acknowledges without the bit.

The controller's disk holds the maintenance state, not the roster. A roster that is lost in a stall is corrected by the next acknowledgement.

## Options rejected

| Option | Why not |
|---|---|
| Certificates trust the bit, and do not wait for the lease's end | The controller can cancel or restart between its request and the draft's slot, and take a lease again. Waiting for its acknowledgement costs as little, and needs no proof |
| First move the roles, then give up the lease | Two changes of the roster and twice the time, to spare the loser of a rare race half a second of fencing |
| A command in the output state, like a block, sent to any controller | It would also mark a site that is already down. But every value would carry the list, and the site must act first anyway |
| Exempt maintenance from `max_excluded` | That limit bounds how many sites do not shed. One in maintenance does not |
| Accept withdrawals in maintenance | A technician's test would restore load |
| An outdated build tells the origin of a change itself | Up to 999 datagrams to one link. One flag in the acknowledgements abandons the change, and the metrics name the sites |
| Raise the protocol version while members are down | Their builds are unknown, and the change is never urgent |

## What each step gained

Simulated, 21 controllers unless stated, no loss, 10 stops per run over all roles, two of them of t controllers at once; 3 to 6 seeds. Times are the slowest slot's, in ms.

| Symptom of the first version | Cause | Before | After | Without stops |
|---|---|--:|--:|--:|
| Decision, 100 controllers that all propose | The parent waited for the offer of a listed site that takes no more proposals. It now sends an empty one | 73 | 67 | 67 |
| Depth 1, 25 ms links | It was awaited for one slot, but its lease lasts L | 487 | 261 | 258 |
| Depth 1, 7 controllers at 256 kbit/s | Only collectors awaited it, and it was the only member of its group | 224 | 124 | 120 |
| Decision at 256 kbit/s, in round 3 | A restarted controller was listed while its floor forbade its roles. It now waits for the floor and for marks | 176 | 94 | 87 |
| Depth 2, steady slots | It took itself for a head by the initial roster, and so acknowledged early | 1,549 | within 40 of the next column | 1,081 |
| 4 of 3,420 slots below the highest proposal | As such a head it sent an empty final offer, ahead of the true head's | 4 | 0 | 0 |

- **A wrong fix.** Coordinators first took a final offer only from the head by their own roles. On 100 ms links, head and coordinator hold different rosters, and decisions went from 525 to 997 ms.
  The rule now applies only to senders that no recent roster lists.
- **The price** is a later return: live after up to 1.7 s in steady slots, instead of 0.9 s.

## Results

| Run | Stop | Decision, p99 | Depth 1, p99 | Valid |
|---|---|--:|--:|--:|
| 1,000 simulated, one seed | None | 85 | 139 | 100% |
| | Kill | 106 | 499 | 94.8% |
| | SIGTERM | 92 | 161 | 99.997% |
| 12 real processes, each restarted in turn, one run | Kill | 65 | 490 | 93.4% |
| | SIGTERM | 50 | 90 | 99.96% |

In the simulator, the invalid time with SIGTERM is that of the returning controller itself, which counts as healthy after 1 s.
The real run with SIGTERM missed the highest proposal in 2 of 175 slots, and one without faults in 4 of 350, on a busy host.

- **Still not free.** 30 of 1,000 controllers that leave or return in one slot delay its marks by 20 to 26 ms; single ones by less than 9 ms. On 100 ms links, 1 of 20 stops delayed one slot's marks by 200 ms. No action was late.
- **Seeds.** `TestPlannedAbsencesDelayNoSlot` passed with 20 seeds: 300 runs with 1,560 absences.
- **Campaign.** In 1,800 runs of up to 14 controllers in which half of the drawn actions were these two, no output or mark was wrong. Two runs exceeded the round bound, after empty disks and after a link change,
  and one change of the committee waited for disks for good, also without these actions.
- **Stopping**, 12 real processes: one takes 1.0 s, all at once 2.0 s (the timeout), one without a cluster 0.01 s. Ctrl-C of `gridpact up` with 30 takes 0.07 s, because SIGINT skips the wait in the lab.

## The upgrade from b1f4541

`internal/node/upgrade_test.go` needs the old binary, so it has the build tag `upgrade` and is not in CI. It ran once, with 8 real processes, t = 1, the old `init`, and a hold of 120,000 kW.

| Procedure | Result |
|---|---|
| Full stop | The same committee and history. No output was ever below the hold, and `release` ended it. The old binary then refused the directory |
| One at a time, acceptors first, with a rise to 150,000 kW that only the old side decided | No slot had two outcomes. No output was valid with 3 to 5 of 8 replaced; from 6 on, the new side was valid at 150,000 kW |

No build has a second protocol version yet. `TestProtocolVersionRisesOnlyAfterARollingUpgradeOfAllMembers` covers the mechanism, with engines that only claim one more.

## Which change needs which version

| After a release, a change to | Needs | Between two builds |
|---|---|---|
| A message's layout, a configuration's encoding, the result of `shedding.Decide`, or the size of a quorum or of round 1's coordinator set | A higher `model.ProtocolVersion`, and the old behavior in epochs with a lower `protocol_version` | Both follow the version in force. A change that raises it is abandoned if an acknowledgement states an older build |
| How a roster maps to the roles, the tree or the lease margin | The same, with a higher `overlay.scheduleVersion` in those epochs | The same. Under another schedule's roster, a controller takes no lease and no role whose safety rests on it |
| The datagram's envelope | A higher `wire.Version` | A build drops the versions that it does not read, so it must read the old one, and send that until the protocol version rises |
| A message of a new kind, appended to a datagram | Nothing | The older build ignores the datagram from that message on |
| A [data directory](../docs/storage.md#format-version-8), the [cluster file](../docs/configuration.md#version-1) or `history.bin` | A higher format version, and a reader for the old one | The older build refuses the new format |
