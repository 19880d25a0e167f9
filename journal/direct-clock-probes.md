# Direct probes of a suspect clock (N523)

All figures are simulated: 12 controllers on 64 kbit/s, of which four drift by 10,723 ppm for 7.7 s, on seeds 1 to 200.

## Causes

1. A dependent's frame spans two round trips, so it still verified a clock that was 82 ms off ([trace](remaining-splits.md)).
2. A fast clock started no check. It makes decisions look old, and the age limit included the allowance for queues. That direction had not been tried.
3. An acceptor's read is paced by its spare budget, and took seconds to reach a majority.
4. Once samples had fenced a dependent, one frame from a single acceptor could verify it again.

## Changes

| Runs of 200, each change on top of the last | Split, slow | Split, fast | Late return, slow | Late return, fast |
|---|--:|--:|--:|--:|
| eed5076b | 16 | 87 | 54 | 1 |
| A suspect dependent samples the acceptors directly | 2 | 88 | 90 | 1 |
| The age limit omits queues | 3 | 4 | 101 | 58 |
| The reference follows the drift of a fenced clock | 3 | 4 | 65 | 15 |
| It does so with a margin, and acceptors probe directly too | 1 | 2 | 13 | 5 |
| One frame cannot overrule the samples | 0 | 1 | 13 | 5 |

Each refuting sample pays for two more probes. So sampling dies out unless over half of the acceptors refute the clock, and a minority fences nobody.

Rejected by argument: the reply's datagram timestamp as the sample, because it includes an estimate of the sender's queue; and invalidating the
output by one-way timestamps, which cannot prove that a clock is fast.

## Acceptors with the same drift

Two samples from such acceptors end the sampling, and a check that reaches one does not start it. The next check is up to a second away.

| Fast clocks | Runs with a split |
|---|--:|
| The changes above | 5 of 600 |
| An acceptor samples after any check, while timestamps are implausible and the cluster is not stalled | 2 of 1,000 |
| For 6 s after a contradicting reply, each implausible timestamp restarts the sampling | 2 of 1,500 |
| Both, as built | 0 of 1,500 |

Two of the last 1,500 runs still fail another check, without a violation. A delay alone contradicts no clock, so the second rule adds no probes under overload.

## Backoff after the correction

Each read that refutes the clock doubles the retry delay and the probe interval. On seed 109 the corrected acceptor waited 1.8 s for its next
read, which then took 0.9 s. A step back to the reference now resets the retry count. With fast clocks on seeds 1 to 201, late returns
fell from 6 to 1 (seed 72, not traced), and no run has a split before or after.
