# HTTP clients must not delay the controller or each other

## The problem

A flood generator, `internal/api/floodbench` in commit b1f4541, reproduced it on 9b27cf8: 7 real controllers, the flooded one confined to two cores, 10 s for each
workload. Old and new ran alternately, three times each, on a shared 32-core virtual machine with a load average of 4 to 32.

| Workload | 9b27cf8: fences | Counted out, of 40 or 41 slots | Slowest decision, ms | Probes failed | With lanes: slowest decision, ms | Slowest probe, ms |
|---|---|---|---|---|---|---|
| Pipelined status | 9, 11, 4 | 20, 8, 28 | 506, 538, 456 | 24 to 38% | 92, 24, 27 | 9, 8, 14 |
| 15 kB headers | 6, 4, 5 | 35, 30, 26 | 815, 713, 831 | 0 | 48, 27, 46 | 33, 18, 12 |
| Pipelined lists | 0 | 0 | 43, 60, 72 | 16 to 23% | 28, 31, 30 | 231, 412, 407 |
| Pipelined proposals | 7, 7, 6 | 17, 0, 17 | 373, 356, 508 | 20 to 23% | 22, 29, 46 | 20, 12, 17 |
| Slow readers | 0 | 0 | 31, 30, 33 | 20% | 30, 32, 30 | 1,358, 2,089, 2,057 |
| Idle connections | 0 | 0 | 24, 23, 25 | 99 to 100% | 26, 46, 29 | 138, 183, 148 |
| Event streams | 0 | 0 | 24, 27, 28 | 25% | 21, 52, 30 | 268, 585, 417 |

With lanes there was no fence, no counted-out slot and no failed probe. The 92 ms coincided with 91 ms in a second cluster that ran
the same workload at the same moment on another core; the cause was not found. That second run had one core and the flood on another
address: no fence, no failed probe, and the other workloads' slowest decision was 58 ms.

There were two causes.

- A pipelining connection never blocks, so its goroutine uses its whole time slice of 10 ms. Sixty of them on two Ps put 300 ms ahead
  of the event loop. The rate limit did not help: a 429 costs about as much as a 200, and headers are parsed before any handler.
  The earlier flood test (api.md) did not pipeline, so its goroutines blocked after each request.
- Every limit was shared, and refused the newcomer. One client could use it up and keep it.

## Options

| Option | Result |
|---|---|
| More Ps, or a locked thread for the event loop | Not built: 60 goroutines fill any small number of Ps, and a locked thread needs one too |
| A token bucket that waits, with a cost for each byte and request | Not built: the costs would fit one processor, and a substation's ARM device is many times slower. Nor does it bound concurrency |
| Pacing by the process's CPU time | Not built: permits are granted before their cost is known, and catch-up would starve the API |
| The API in another process | Not built: a second runtime for each controller, and it would need the same fairness inside |
| A lock that a connection holds while it computes, with measured time and a duty cycle | Chosen |

The lock is taken when a socket read returns and dropped at the next socket I/O, so it covers TLS and header parsing, and no client
can hold it by waiting. Bodies are buffered before the handler, because net/http drains an unread body inside the first write.
One lock would let a stalled disk read block proposals, so there are three lanes. Lanes and eviction were not measured apart: the first
four rows depend on lanes, the last two on eviction, and slow readers on both.

## Wrong guesses

- The first priority was a virtual clock that ran 4,096 times as fast as a connection's cost, and eviction preferred the connections
  that were furthest ahead. One request was enough to rank a new client below idle ones: 2 of 54 probes were evicted. Usage now decays
  with a half-life of 1 s, and eviction looks only at idle time.
- Hosts first had a delay of at most 2 s, like connections. 120 clients that repeat TLS handshakes with an RSA-4096 certificate make a longer
  queue than that, and both probes from another host timed out. Hosts are now ordered strictly by usage. The same flood, once each:

| Build | Counted out, of 40 | Probes in 10 s | Failed | Median, slowest, ms |
|---|--:|--:|--:|---|
| 9b27cf8 | 39 | 6 | 0 | 1,786, 2,100 |
| Hosts ordered by a bounded delay | 0 | 2 | 2 | timeouts |
| Hosts ordered by usage | 0 | 31 | 0 | 115, 234 |

The first table was measured before this last change, which does not affect the order within one host, and before the
engine with holds. These are the worst values of three later runs of the final code, at a load average of about 30.
The controller was never fenced or counted out, and no probe failed.

| Flood | Slowest decision, ms | Slowest probe, ms | CPU cores | Peak memory, MB |
|---|--:|--:|--:|--:|
| None | 22 | 9 | 0.05 | 23 |
| 60 connections pipeline `/v1/status` | 30 | 37 | 0.56 | 26 |
| The same with 15 kB of headers | 37 | 32 | 0.43 | 36 |
| 60 pipeline lists of 1,000 slots | 41 | 356 | 0.72 | 29 |
| 60 pipeline proposals | 26 | 22 | 0.69 | 25 |
| 200 request lists and never read | 23 | 1,918 | 0.81 | 51 |
| 400 idle connections | 36 | 142 | 0.39 | 29 |
| 200 event streams | 24 | 386 | 0.61 | 32 |
| 200 reconnect for each scrape | 24 | 9 | 0.16 | 33 |

## Cost

One Python client in a closed loop, median in ms, old and new in one run each on the loaded machine: status 1.41 and 1.38, one slot 1.26 and
1.30, proposal 1.17 and 1.29, 1,000 slots 10.3 and 11.1, metrics 5.5 and 5.4. Peak memory under 200 slow readers rose from 28 to 50 MB,
because 16 replies wait instead of 2, and evicted ones become garbage.

## One listener for HTTP, Modbus and IEC 104

The two evicting listeners differed only in their limits, and are now `internal/inbound`. One run of the floods above on the merged code, 5 s each
at a load average of about 27, had no fence, no counted-out slot and no failed probe; the slowest decision took 33 ms and the slowest probe 1,253 ms.
The generator was deleted after that run. Tests cover the lanes' duty cycle and order, and each eviction rule.
