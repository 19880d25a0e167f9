# What a controller checks about its host

## Clock rate

The clock check allows 100 ppm between a controller's raw oscillator and the committee's wall clocks. The documented `chrony.conf` had
`maxslewrate 500` and `leapsecmode slew`, so a leap second slewed every wall clock at five times that rate, for 2,000 s.

The simulator's `clock_drift` moves both clocks of a host, so it cannot express this. A temporary patch kept every wall clock true and gave the
monotonic clocks a common rate error plus an oscillator error of random sign. 200 controllers, t = 6, 320 s, one seed:

| Common slew, ppm | Oscillator, ppm | Fenced events | Controllers fenced |
|--:|--:|--:|--:|
| 0 | 0 | 0 | 0 |
| 500 | 0 | 2,056 | 185 |
| 500 | ±50 | 2,068 | 185 |
| +46 and -46 (**the new configuration**) | ±50 | 0 | 0 |

| Option, from chrony 4.3's manual | Assessment |
|---|---|
| `leapsecmode system` or `step` | All clocks step together, which the guarantees exclude |
| `leapsecmode slew` at 30 ppm on each controller | Takes 9 hours, and a controller that boots meanwhile is up to 1 s from the others. Kept as the fallback |
| The manual's server smear, `smoothtime 400 0.001024` | Peaks at 32 ppm, which leaves 18 ppm for corrections |
| **`smoothtime 400 0.000256`** | Peaks at 16 ppm, which leaves 30 ppm and 50 ppm for the oscillator |
| `makestep` without a limit | Would repair a wrong clock quickly, but one wrong server would step all controllers together |

`maxslewrate` was wrongly taken to bound all of chrony's corrections; the frequency estimate is separate. chronyd 4.3 ran for 90 s without a drift file and without control of
the clock (`-x`), against three mock servers with 5 to 7 ms each way. Its estimate exceeded 100 ppm in 6 of 54 starts, up to 227 ppm. With `maxdrift 50`, none of 54 exceeded 50.

The unit wants `chrony-wait.service` instead of requiring it: with the time servers down, a controller then starts after 3 minutes and can still vote. That ordering was not tried in a boot.

chronyd 4.3 parses both files. Neither was run through a leap second.

The first plan was to read the slew from `adjtimex`. Its `freq` and `tick` leave out the offset correction of the kernel's PLL, which ntpd and
systemd-timesyncd use. The controller instead takes the median of wall minus monotonic time over three intervals of 2 s, which covers
every mechanism and ignores one step. `adjtimex` supplies only the pending leap second. In a virtual machine the rate read -0.4 ppm, and +300 ppm after
`adjtimex` had set 300 ppm; the leap flag was reported too.

## ARP on one subnet

The neighbor limits belong to the whole kernel, not to a network namespace, so the measurements used virtual machines with Debian's Linux 6.1.
One namespace had the controller's socket, and another answered ARP for the peers. A program replayed the protocol's pattern of destinations.

| Pattern | Defaults | `deploy/sysctl.conf` |
|---|--:|--:|
| An acceptor answers 3 new coordinators per slot, of 999: broadcasts in each rotation of 83 s after the first | 999, 999 | 0, 0 |
| 1,500 peers in about 1 s: sends refused with `ENOBUFS` | 477 | 0 |
| 8 datagrams a second to each of 30 dead peers, for 15 s: sends to a live peer refused with `EAGAIN` | 30 of 120 | 0 of 120 |

The first row is 12 broadcasts a second per acceptor, which extrapolates to 800 for a committee of 67. 999 peers did not overflow the table.
The third row was not expected: datagrams that wait for an address count against the socket's send buffer, so dead neighbors cost live ones their datagrams.
A controller cannot raise that buffer above `wmem_max`, or change a sysctl, so it only reports these faults. It reads the limits by netlink,
because `/proc` shows them only in the host's namespace.

## Dropped sends

Without `IP_RECVERR`, `sendto` succeeds when the interface's queue drops the datagram. With it, each ICMP error from a dead peer fails
the socket's next call, to whichever peer, and occupies the receive buffer. The socket therefore discards the error queue and repeats the call.
Drops after a datagram was queued, as in `fq_codel`, stay invisible.

## Two processes with one id

| Rule | Assessment |
|---|---|
| Accept only the configured source address | Breaks NAT and multihomed hosts |
| Block a second source after one alternation | Built first. Its test showed that a second failover lost 3 slots of datagrams |
| **Report and block after three returns to the first source, over at least 1 s** | A duplicate reaches the engine for about a second. A source that fails over and back three times, less than 2 minutes apart, is reported falsely |

Blocking is by source address, so it needs no knowledge of the wire format, and an unauthenticated datagram can never raise the alert.
With 100 real processes and a copy of one leaf on another port, the first acceptor reported it after 13 s, and all 11 within 41 s. The delay is
that of the copy's clock checks and of the original's turns as coordinator, so it grows with the cluster. The copy refused a proposal, because it gets no replies.

## Recovery from a disk failure

The engine takes every vote in its memory for durable after `HandleDiskRecovery`. The node used to discard the votes that were requested
after a failure, which was safe only while a restart was the only way back. It now keeps them, and reports the recovery only when none is pending.
An acceptor on a full tmpfs recovered 0.5 s after the space was freed.

## Standard error

The event loop had a log queue, but `started`, the servers' messages and the final error bypassed it. The queue is now the process's only writer.
A closed pipe was a second case: Go ends a process on `SIGPIPE` from standard error.

## The kernel's defaults and duplicate ids in detail

| With Linux's defaults | Effect, measured on Linux 6.1 by replaying the protocol's destinations | Reported as |
|---|---|---|
| Datagrams to dead neighbors wait in the send buffer | With 30 dead peers at 8 datagrams a second each, 25% of those to a live peer were lost | `send_failure` |
| Unused entries beyond 128 are evicted | With 1,000 controllers, each acceptor sent 12 ARP broadcasts a second | `neighbor_limits`, at the start |
| The table holds 1,024 entries | Of a burst to 1,500 peers, 477 datagrams were lost | Both |

With the settings, all three were 0.

Each peer that hears two processes with one id reports it after three alternations and at least 1 s. From then on it drops the
second source's datagrams, while the first has been heard within 1 s. The first source is the configured address, or behind NAT the one heard earlier.
NAT and a failover are not reported, unless the source changes and returns three times, each less than 2 minutes after the last.
