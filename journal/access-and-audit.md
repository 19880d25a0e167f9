# Tokens, health and the audit log

## The single token of 9b27cf8

It could read and propose, and Prometheus had a copy.

| Role for a file with one token | Result |
|---|---|
| `admin` | Rejected: an upgrade would let the monitoring system release every hold |
| `read` | Rejected: documented clients propose with it, and would fail during the next emergency |
| `propose` | Chosen: exactly its earlier rights. The changelog has the step to named tokens |

Named tokens use the same file, so the cluster file and the unit do not change. A bare token beside named lines is refused: an old token
may start with `#`, and a comment of 16 `#` characters must never become a token. Hashes in the file were not built, because each controller also
holds the cluster key. Without a token file the API is on loopback, and `gridpact release` has to work there, so local clients are `admin`.

## `/healthz` of a live controller that is not armed

`/healthz` is specified as 200 while live, and a restart arms nothing, so it stays 200, with `armed` and `reason` in the body. `/readyz` is 200 only while armed.
A query on `/healthz` was the alternative; an earlier release would ignore it and answer 200.

## New event types

The audit program treats an unknown event type as an error, and other clients may too. So `output` is sent only on request.

## The audit log

| Question | Choice |
|---|---|
| Where | In the node's backend, under the engine's mutex, so that every interface is covered and the order is the engine's. Only an append to a queue happens there |
| A sync for each entry | Only for commands. In a lab run 1,000 processes change their proposals in every slot, on one disk with the acceptors' votes. Proposals are synced at the history's staggered instant, and the first 8 of a burst are written at once, which survives a crash of the process |
| A sync before the command is submitted | Rejected: a stalled disk would delay an order. The reply waits up to 1 s instead |
| One file series | Rejected: a proposer could push the record of a release out of a bounded log. Commands have their own |
| A flood of changes | Only the last request of a source before a cut-off has an effect, so it replaces the queued earlier ones and counts them. This took the place of a rate limit on proposals |
| Identical refreshes | Never recording them was the first plan. But a proposal for 24 hours that is released on another controller and sent again an hour later would shed load without an entry. A value above 0 is recorded again after a minute, a lapse or a local command |
| Format | JSON lines, with the version in the file name, so that the files of a dead controller need no tool. There is no checksum: a line that does not parse is counted, but a changed digit is not detected |

The log is local and not tamper-proof. A command that is decided after its 5 s timeout keeps the outcome `unknown`.

## Commands on real processes

Five controllers with t=2, one of them killed while it held 120,000 kW. Release, order, block and unblock took 91 to 218 ms from the command
line. With two more controllers stopped, a release got 504 after 5 s and took effect when they resumed, and the next got 503 at once.

The first version of the test expected the output to fall to a standing order when the only proposer was blocked. It stayed, as the policy
says: the following slots are refused. `gridpact status` then showed an output without any cause, and now has a line for it.
