# Spare time before the action

All figures are simulated, in milliseconds from the slot's start.

## The problem

With [a deadline](action-deadline.md), the action time is only what the links need. A controller whose link or relay is out for longer than one repair then acts
after the others, and a late decision ends every lease. In `noisy`, outputs differed for 3,404 ms in all, against 197 before. The rules of f25f110d that lengthened
the action time counted late marks. So they followed pauses and crashes too, and added half a second for minutes.

## The decision

Each named certificate states how late the last acknowledgement of its round was. While most recent rounds are late, the roster adds up to 125 ms.
[The reference](../docs/protocol/action-delay.md#spare-time) has the rule.
