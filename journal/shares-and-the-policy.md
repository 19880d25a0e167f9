# Changes of a share without a change of the output

The restoration policy governs the output, and equipment follows the share. Two faults came from that gap.

## A change of the configuration

Lowering five loads from 100,000 to 4,000 kW restored 50,000 kW of an order under `restore_only_on_release`. Moving load between sites, adding a site and entering shadow mode do the same at some site.

| Option | Result |
|---|---|
| Warn | The load is still restored |
| Defer: the decided state names the epoch whose loads apply | Covers every kind of change. But a site with a new disk must fetch that epoch before it has a share, and the journal and the record need it for every slot. Not built |
| Refuse only at the origin | A change is prepared for up to 2 minutes, and the output can rise meanwhile |
| **Refuse at the origin, the certifiers and the coordinators** | Chosen |

A certifier abandons the change by the output of its anchor. The coordinator of the epoch's first slot checks the predecessor's output, which is what makes the rule exact.
With L = 1 the two are the same slot: removing the coordinator's check failed none of ten timings of the cluster test, so it has a unit test.

A sealed change of the committee and an offline change cannot be abandoned. They are refused if they would lower a share at any output. That costs a second `config apply` when sites with loads are added and the committee changes too.
It also costs the use of shadow mode as an emergency stop under a policy: `release` comes first.

Differences of 1 kW are ignored, because prefix sums round a share either way.

## Maintenance

A fenced controller applies every slot that it can mark. That is right after a fault, and wrong while people work on the equipment. A flag for the equipment would have needed every installed master to change,
so the controller applies nothing from the command on. It does not wait for the roster, because `maintenance on` can time out while the controller stays fenced.
