# Spare time before the action

All figures are simulated, in milliseconds from the slot's start.

## The problem

With [a deadline](action-deadline.md), the action time is only what the links need. A controller whose link or relay is out for longer than one repair then acts
after the others, and a late decision ends every lease. In `noisy`, outputs differed for 3,404 ms in all, against 197 before. The rules of f25f110d that lengthened
the action time counted late marks. So they followed pauses and crashes too, and added half a second for minutes.

## The decision

Each named certificate states how late the last acknowledgement of its round was. While most recent rounds are late, the roster adds up to 125 ms.
[The reference](../docs/protocol/action-delay.md#spare-time) has the rule.

A crashed controller never acknowledges, so it adds nothing. A round that lacks a relay or a head is no sample, because their crash delays a whole subtree.

## How much is needed

With fixed amounts, in `noisy` and at the undisturbed sites of the storm with replayed host stalls:

| Spare time | `noisy`: outputs differ, in all | Replay: median and slowest action | Replay: valid |
|--:|--:|--:|--:|
| 0 | 3,404 in the whole run | 253, 400 | 63% |
| 75 | | 258, 369 | 95% |
| 100 | 109 in 200 slots | | |
| 150 | 4 in 200 slots | 335, 359 | 97.5 to 99.6% |

The measured rule gives 585 in `noisy`. Of that, 270 arise in the first seconds, before twelve rounds have been late.

## Who gets it

A late issuer must choose between the action time, which leaves less for the repair, and a later instant, until which every output is invalid.
In one run of the replay, of 250 slots, with the deadline capped at the last issue that is on time:

| Share of the spare time kept for the repair | Valid | Outputs differ, per change |
|---|--:|--:|
| Half | 91.6% | 8.3 |
| A quarter | 97.7% | 10.2 |
| None | 98.3% | 10.8 |

A third is kept, which gives 96.1% and 10.1. The cap changed neither figure, and is not built. Copies of the certificate under spare time cost 2,000 datagrams per slot and gained nothing.

## Congestion stays a second input

Lateness adds at most half a slot. Queues on narrow links need whole slots, so the rule that raises L for them remains, without its terms for lapses and for a missing quarter.
