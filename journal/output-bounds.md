# Checks that see a failure to shed, to restore or to recover

This describes replica groups. [The specification of the output](output-specification.md) has replaced it.

## Problem

b1f4541 failed its main job in an emergency while every check passed.

- The checker saw only a fall below a hold that had been decided, and only without confirmation. An output that never rose, or stayed up for good, was correct.
- `action_ms` starts at a slot that changed the output. In `emergency/step` it was 500 ms while load was shed after 8,250 ms.
- The recovery check wanted all controllers live at one instant. `one-slow-acceptor` passed, although its outputs were valid for a quarter of the time.
- The campaign drew a network again if the real links could not carry the configured committee, and rarely drew a large cluster.

## Bounds of the output

| Option | Result |
|---|---|
| Recompute each output with the engine's own `Decide` | Not built. It would repeat the engine's mistakes, and needs the offers and certificates, which no client sees |
| Extend the list of holds to confirmation | Not built. A decision names one proposer, and a list of decided holds cannot say that a request was never decided |
| Track a range for the floor, the last setpoint, the order and the restoration policy | Chosen. Each uncertainty, such as a command without a reply or an undecided slot, widens a range instead of turning a check off |

The slot-level specification that this follows knows which replicas have confirmed a copy, and whether a slot is healthy. A history shows neither, so both are inferred:

- A member has a copy once the request is a marked setpoint, or after 5 s in which both ends were armed and free of faults.
- A slot is healthy if it has an output and a timely mark. The fault schedule is not used for this, because then a permanent link change, as in `reroute`, would end the check for good.
- The floor must follow within 3L+6 such slots, not 2L+2. That leaves room for one lost certificate and for steady slots.

The bounds are equal in 75% of the campaign's slots with an output.

### Wrong guesses

| Version | What refuted it | Now |
|---|---|---|
| Bounds only while slots are marked | `restore` and `outage` lock up on b1f4541, so no slot is marked, and neither had a violation of the bounds | Without a fault, some slot must be applied in each 10 s, and the floor must follow within that time |
| Any one-slot proposal keeps a setpoint from raising the lower bound | Seven of the earlier checker's test cases were no longer caught | Only one that reaches the setpoint does |
| A slot without an output takes a restoration step | 2 false alarms in 500 runs: the next slot may also skip it | Its range includes the previous output |
| Any mark makes a slot healthy | 6 false alarms in 2,500 runs. The first certificate after an outage marks up to 64 earlier slots, none of which had a census | The mark must come within L+2 slots |
| A controller is absent in every slot whose marks count it out | The same certificate made a controller absent six slots before its crash, which only weakened the bound | Only the newest marked slot counts |
| A controller that crashes in a slot cannot block a fall | 2 false alarms in 3,000 runs. One that restarts in every slot stays listed, with unverified copies | No slot with a start counts toward a fall |
| A controller's record of its own proposal justifies a setpoint | An engine that revives a request at an unblock passed | A request that a command has ended justifies none |

## The checks on the engine of b1f4541

Simulated, with the new lab code around the old engine.

| Scenario, seed | `shed_ms` max | Violations of the new checks |
|---|--:|---|
| step, 1 | 8,250 | Too little load from slot 51 |
| rise, 1 | 10,000 | The same |
| reroute, 1 | never | The same |
| outage, 1 | 7,750 | None: it sheds late, but within the 10 s |
| outage, 2 and 3 | never | No slot applied for 10 s |
| restore, 1 to 3 | 26,750 to 35,750 | The same |
| one-slow-acceptor | | Disarmed for 1,414 of 2,937 ms |

| Campaign, seeds 1 to 400, up to 32 controllers | Failed runs |
|---|--:|
| Only the new recovery check and networks | 4 |
| Also the bounds, emergencies and commands | 72 |
| of which: too little load | 23 |
| too much load | 18 |
| armed with an outdated output | 30 |
| no recovery | 1 |

## Broken variants of the engine with replicated requests

Each variant changes one line. The campaign ran 300 seeds with up to 8 controllers.

| Variant | Runs that violate promise 2 |
|---|--:|
| A dead or lapsed request confirms a rise | 25 |
| Replicas state nothing for an absent site | 16 |
| A census from before the last rise lowers the floor | 15 |
| An absent group or an unverified copy blocks no fall | 5 |
| A fall ignores the setpoints since its census | 3 |
| Refused slots keep the last setpoint for good | 2 |
| Copies are not read from the disk | 1 |
| Replicas do not adopt a decided request | 1 |
| An unverified copy blocks no fall | 0, and 2 of 1,000 |
| An older command overrides a newer one | 0; 8 once commands were drawn to race with an absent site |
| An unblock revives earlier requests | 0, also with those races; 3 once the checker rejected ended requests |

The unchanged engine had a defect of this kind too, in 2 of 3,000 runs: a decision named its confirming requests at the confirmed value, so replicas replaced a
higher copy by it, and the floor fell when that site went silent.

## Recovery check

A single lost verdict makes a changing output invalid for a slot, which is 8% of the 12 recovery slots. So a limit of 0 would fail on chance, and a limit of 10% would
pass a broken cluster. The check is sequential instead: after a lapse the workload goes on, until the controller has been valid for 99% of the time or cannot reach that within 2 minutes.
Being armed has no such allowance. Three runs that failed on it were extended to 2,000 slots: two were valid for only 95% and 97% of the time, and one, with 50 ms outages on every link, for 99.5%.

A network is out of scope only if `init` would refuse its final links, with a committee of its own choice. Such a run keeps those links until slot 279.

## Two false alarms

- **Round bound.** When no record came for over 64 s, the checker skipped to the present. Slots in the gap were later closed by recovery, and looked as if no controller had been down. It now steps through the slots of its window.
- **Valid outputs.** They were allowed to differ only near a true boundary. When all clocks step by 300 ms, the cluster's boundaries are 50 ms earlier. The history now has each step's size, and the boundaries move with a step that a majority of the acceptors share. Those controllers get the clock error of a true clock, 5 ms, instead of 41 ms.

A step that a running process saw had the allowance of the real round trip, which once accepted 121 ms. It now has 25 ms on every link.

## The bounds in detail

The checker derives the lowest and the highest output of each slot from the recorded requests and commands. L is the observed action delay.

| Term | At least | At most |
|---|---|---|
| Standing requests | A setpoint that they confirmed, and what `confirmation_count` armed sites have asked for during 3L+6 marked slots. It falls only as far as requests have ended, or can have been lost | What `confirmation_count` sites can have asked for at once, with running processes and within the requests' lifetimes. After 3L+6 marked slots in which each site or one of its replicas must have a verified copy, it falls to the requests that still stand. While sites keep restarting, it has 5 s more |
| Last setpoint | The slot's own. A refused slot keeps the last, unless a site has a standing request | The same |
| Order | From its success until it expires, or another order or a release is sent | From its submission until it expires, or a newer order or release succeeds |
| Restoration policy | Each fall waits for the minimum hold, the step interval and a release | No fall waits longer |

After 10 s without any fault, the bounds follow the requests whether or not slots are marked. If no datagram was lost or late either, the slot itself must reach its confirmed proposals.

A request counts as **lost** only if each member of its replica group that must have had it has since been down or counted out. A member must have it once it is a marked setpoint, or after 5 s in which both were armed and free of faults. After that time for all members, or for the site and one replica while requests keep load shed, a loss also takes a lost disk.

Without any fault, the two bounds are equal except for some slots after a fall or a command. An output that only an undecided slot can explain is compared with that slot's decision at the end of the run.
