# A policy that never undoes a decided output

## Problem

At 1fb2fd03 the state distinguished decided outputs from applied ones, so that it could drop a rise that nobody had applied ([rules](decided-and-applied.md)).
But no coordinator can know that nobody has applied a slot. Each rule that estimated it interacted with orders, blocks and changes of the policy, and each fix added a field.

| Option | Result |
|---|---|
| Keep dropping unapplied rises | Can restore load that a site has shed ([N146](bugs/n146-applied-rise-is-forgotten.md)) |
| Follow the demand during an outage | Under a restoration policy, every request of the outage is shed afterwards ([W1](bugs/w1-ended-request-sheds-after-rearm.md)) |
| **Suspend the output while there are no marks, and undo nothing** | A rise from the first L+4 slots of an outage is shed afterwards. Later ones are not |

## Rules

`policy.Advance` is a pure function of the previous output, a latch, two timers and the slot's demand. It knows nothing of sites.

- A rise is immediate, and sets the latch. The minimum hold or a command lowers the latch. The output follows in steps.
- Without a mark from the last four due slots, the state is suspended. It stays so while only a raise from the outage would raise the output, because that request can have ended. A census settles that.
- At first a controller applied a suspended state only if it already showed that output. That [prolonged splits](suspension.md).
- With `order_mode: add`, the latch excludes the order.

## Timers

A timer starts when a mark covers its change. An outage within the next four slots makes it pending again, because that mark may not have reached every site.
That alone restarts a minimum hold that all sites have been serving during the outage ([N150](bugs/n150-outage-extends-min-hold.md)).
So while a timer is interrupted, each site states since when it has shown the output, and the timer starts at the newest of those slots. Other censuses lack the field.

## Changes of the policy

- A model tester changed `order_mode` to `add` under `restore_only_on_release`, while an order covered a relay's latched load. The order's expiry then restored that load.
  One latch cannot hold both values. A second one would exist only for this change, so the change is refused instead.
- A new minimum hold or `restore_only_on_release` latches the output, so that it stops a fall that proceeds in steps. The state does not show whether a command began that fall. So such a command must be repeated, unless the previous policy already required one.
