# The engine as components

## The problem

At 9b27cf8, `Engine` had 196 methods in 36 files that shared its fields, and one slot took 24 files to follow.

## Options

- **Move one component at a time, with identical simulated results.** That was the plan. But the tree, the repair, the leases, the values and the wire format were all about to change, so
  most of the moved code would have been deleted right after.
- **Write the components for the new design directly.** Chosen. The price is that no commit shows the old behavior in the new structure. The checks were the
  ported acceptance tests, the search of the consensus code, the Spin models and the campaign.

The price was real: a model-labelled review found seven faults in the new code, three of them in safety, and the component tests nine more ([tests](engine-tests.md)).

## The structure

Each component owns its per-slot state and its timers, and sends through a shared `step.Context`. What several need, the decided slots and their rosters, is in `ledger`.
`engine.go` routes the messages in the order of a slot. One queue of timers for all was rejected, because a component could then not be tested alone.

## The output as a chain

Holds must survive a slot that is refused or lost. So each value carries the whole output state, derived from its predecessor. A promise reports the acceptor's newest earlier vote,
and a slot has an output only if a quorum voted before promising a later slot. Deriving the output from the history instead was rejected: a controller with a gap could not act.

The first rule failed in Spin once an acceptor lost its disk. Such an acceptor now flags its promise as uninformed, and the coordinator needs more reports ([holds](holds.md)).

A first slot without any predecessor started from 0 kW, so the upgrade from 9b27cf8 restored all load, as a run with 7 real controllers showed. The coordinator now starts from its own last output.

## Prepared for changes of configuration, but not built

The sketch: a marker in the output state names the slot from which the next configuration holds, and the acknowledgement round proves that every live controller has the configuration before that slot.
Today `ledger` holds one topology, and ids run from 0 to n-1.
