# Who gave a command

Only the receiving site logged a command. After its disk was replaced, the event report had neither the order nor the release, and exited with 0.

| Option | Cost, derived | Result |
|---|---|---|
| Warn that a log begins late | None | The data is still lost |
| Send the entry to some peers, with acknowledgements | A new message, retries, and a choice of peers | A command can be applied before any copy arrives, unless it waits for them |
| **Carry the user's name in the command, and keep the command in the decided state until it is marked** | The name, at most 64 bytes, and the arguments, in about L+1 slots per command | Chosen |

A slot is applied only once every live controller holds its decision, so a command that has acted is known to all of them. Each writes one entry. The report prefers the origin's own entries, which have the time of arrival,
and takes the outcome from a copy if the origin crashed or timed out before it logged one.

A controller that was absent gets no copy, because catch-up carries only outcomes. Refused commands, `resume` and maintenance are in no decided state, and stay in one log. A change of the configuration has its author in its epoch.
