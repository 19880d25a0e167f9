# Rewinding after wrong clocks

## Problem

A majority that starts 8 hours ahead stores a horizon 8 hours ahead, and nobody votes until it has passed. Lowering it lets slots be decided twice, which is safe only if
no controller with the first outcomes ever takes part again.

## Options

| Option | Assessment |
|---|---|
| New, empty directories | Loses the holds, so load returns, and the history. |
| Each controller rewinds to its own present | One that is rewound a minute later keeps a minute of old outcomes, which the others decide again. |
| A common `--from` flag, and a new key by hand | A typing error splits slots. An operator who sees "different key" on a missed controller copies the key, and it brings the horizon back. |
| A key derived from the old key and the slot | Needs no distribution, but has the same flaw, and an empty disk does not know the slot. |
| **A fresh key and the slot in the key file; the slot in the directory's identity** | The key cannot be had without the slot, and a directory without the slot does not open. |

The key file lists every rewind, because a controller that missed two must go back to the earlier one.

## Keeping the holds

The newest output state is in a vote for a future slot. Moving that vote to the present as it is would let recovery choose a setpoint that nobody proposed for that slot.
It becomes a refusal with the same state, and every rewound controller stores that slot as refused. Acceptors can have stopped at different slots, so the ballot is the original slot.

Recovery ballots contain the slot of their attempt. A promise made under the wrong clock for an old slot cannot be lowered safely, so that slot waits.

## A clock that is behind

A controller cannot tell whether its clock is behind or its votes are ahead, and a rewind on a clock in 1970 set aside everything.

| Option | Assessment |
|---|---|
| Always ask the operator for the time | Safe, but breaks the documented commands |
| Ask the kernel whether the clock is synchronized | Says nothing about a wrong server, and refuses hosts whose time service does not set the flag |
| **Require a gap in the decided slots around the rewind, or `--confirm-time`** | The usual jump needs no flag. A wrong time that falls into an earlier outage still passes |

## Evidence

A crash at each operation of a rewind is followed by a second run, with the same result. On 5 real processes, one of them missed and still running, the cluster voted again and kept its hold.
That test first stepped the clocks of running controllers; they all fenced themselves and kept the old time, so the fault needs a restart with the wrong clock.
