# The API must not slow the controller

The API shares a process, two processors and a mutex with the engine, and a process may take 25 MB. All figures are from
3 controllers on one host over loopback, without link emulation, while other work kept the load average between about
80 and 130 on 32 cores during the flood runs. Each is a single run.

## Events

| Option | Result |
|---|---|
| A queue per subscriber | Not built: memory and the cost of publishing grow with subscribers, and resuming needs a ring anyway |
| A ring allocated at the first subscription | Not built: a client that reconnects after a restart would miss `live`, and the dashboard would have no latencies |
| One ring of 2,048 events, always written, with a cursor per subscriber | Chosen: 64 ns and no allocation per event (`BenchmarkPublish`), including the metrics |

64 subscribers that never read added 2.3 MB, which was the same 8 s later.

An event ID is a random prefix per start and a sequence number. A numeric ID based on the start time would be easier to
compare, but a host whose clock resets at boot can issue the same IDs again, and would then resume without a `gap`.

## Limits

The rate limits of this section were later replaced; see http-admission.md.

A token bucket alone was a wrong guess. 64 connections flooded one path for 10 s, while the decision latency of 38 slots
was read from the event stream:

| Flooded path | Buckets only: p50, max in ms | With the changes below |
|---|---|---|
| None | 12.7, 13.3 | 12.9, 16.0 |
| `/v1/status` | 14.0, 16.6 | 13.7, 16.6 |
| `/v1/slots?last=1000` | The subscription got 429 | 13.4, 16.5 |
| `/metrics` | 17.5, 53.8 | 14.4, 18.5 |
| `/dashboard/snapshot` | 14.1, 19.2 | 14.7, 32.5 |
| Peak resident memory over all rows | 29.9 MB | 24.0 MB (proportional set size at the end: 14.1 MB) |

- Status and subscriptions shared a bucket with slot reads, so an export could lock out a status poller. They now have their own.
- Concurrent scrapes occupied both processors and caused the memory peak. Scrapes now run one at a time, at half the
  rate; the two changes were not measured separately. Lists run two at a time, which bounds their memory.

Before these changes, sequential requests from a Python client on one connection took:

| Request | Count | p50, p99, max in ms |
|---|---|---|
| Status | 3,000 | 0.31, 1.67, 7.2 |
| One slot (nearly all pending) | 10,000 | 0.26, 1.19, 6.3 |
| Proposal | 500 | 0.38, 2.83, 3.4 |
| 1,000 slots | 20 | 5.9, 7.5, 7.5 |
| Metrics | 300 | 1.8, 5.5, 7.5 |

## The token in a browser

A login form needs a cookie, session state and a logout; a token in the URL ends up in histories. With the token as the
password of Basic authentication, the browser prompts for it and adds it to the dashboard's requests. It also adds it to
a foreign page's requests, so the origin guard runs first. In headless Chromium the dashboard worked over TLS in this
way, and a `PUT` from a page of another origin failed and proposed nothing.

## Modbus

The server of `github.com/simonvetter/modbus` opens its own listener and shows the client's address only to request
handlers, so hosts outside the allowed list could occupy all its connections and lock out the equipment. The server here
has a listener that closes such connections on accept, and implements the frame and four function codes itself.

Assembling a proposal from two single-register writes was rejected: a writer that dies between them, or two writers,
would produce a value that nobody proposed. Writing 0xFFFFFFFF does not withdraw, because it is also a PLC's -1.
