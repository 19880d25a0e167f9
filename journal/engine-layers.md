# The engine's layers

## Problem

`internal/protocol` had 42 packages side by side, and nothing showed which could import which. `NewEngine` set 14 callbacks after it had built
the components. Each callback had a default for the tests, so a forgotten one would have compiled and given, for example, certificates without a census.
Three values passed between components through `step.Context`.

## Options

| Option | Result |
|---|---|
| A directory per subject, such as clocks or knowledge | The directories import each other. `wire` needs `knowledge`, and `certification` needs `wire` |
| A directory per stage, with its rules | The same cycle: the message layouts need every stage's types |
| **Layers: pure rules at the bottom, then services, then the stages** | Chosen. Nine directories, no cycle, and no code had to change |
| One package per directory | `stage` would have 5,900 lines in one namespace, and its components could read each other's state |

Only `policy` has one caller other than the engine itself. It was not merged into `shedding`, because it has its own state, the latch and the timers, and
the package boundary shows that it reads no bounds. The packages that only the engine calls are components with state and timers.

Dependencies are now arguments of the constructors, mostly as interfaces of one or two methods. One cycle is real: the schedule needs the link's
backlog, and the link meter needs the schedule. The engine breaks it with an adapter, `hostLoad`.

## Check

The simulated histories of 14 scenarios had the same hash before and after the constructors changed. For the move, 13 were compared at their full length.
`TestNoPackageImportsAHigherLayer` keeps the order.
