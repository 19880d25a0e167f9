# Replies under a stride and long action delays

Model testers found three problems on real processes.

## The slot of a command (N507)

The reply named the slot whose state first has the command. That slot has no output if it is late, and keeps the earlier output if it
is suspended. While the stride changed, orders acted 2 to 8 slots after the named one, and releases up to 18.

The origin now searches its decisions for the first output that reflects the command. Rejected without a measurement:

- Storing that slot in the state. A coordinator does not know whether its slot will be timely.
- Naming the first slot in which the origin sees the command. That was [R6](bugs/r6-command-reply-wrong-slot.md).
- Delaying the copies in other sites' audit logs. They must survive the origin's loss, and the deciding slot is their key.

A release at a disarmed controller is still answered at once, with the deciding slot and `not_armed_reason`, because it must work during an outage.

## Timeouts

The confirmation timeout grew with the action delay L, but the server's write deadline and the clients' timeouts were 10 s.
At L = 29, 5 of 10 proposals got EOF, and `release --absent` got 504 after 8.5 s and then took effect.
Package `replytimeout` now defines all of them. Their values at L = 1 are unchanged.
The cost: a client with the default timeout waits 60 s instead of 10 s for a paused controller to answer a proposal.

## Modbus rewrites

At L = 29 and the default response timeout of 400 ms, 24 of 24 writes of one value got exception 11. No rule avoids that. In one run the hold stands.
In another, a release was decided just before the rewrite, and the site is destroyed before that decision arrives. The site has received
the same in both after 400 ms, and a normal response is wrong in the second ([N54](bugs/n54-repetition-confirmed-after-missed-release.md)).
A response timeout that follows L would exceed the master's own timeout, so it stays a setting ([N48](bugs/n48-confirmation-exceeds-modbus-timeout.md)).
