# The GOOSE publisher

Relays take trip signals by GOOSE. No Go library had both a usable licence and a track record, and the publisher is about 600 lines. It has no parser. No relay or engineering tool has been tried.

## A fixed layout

The first plan listed only the existing feeders, and changed `confRev` with the table. But a relay rejects a frame with another `confRev`, so adding one feeder would have
stopped all others of its block from shedding until each relay was engineered again. Each block now has 25 points, with or without a feeder, and never changes.
That also rules out stale values after a change of the layout. A site with one feeder sends 400 bytes of values instead of 16.

Each command is two booleans instead of a double-bit position. A relay's usual substitute for an expired input is 0, which then means no command. For the share, 0 restores load,
and only the relay's setting can prevent that. So the manual prefers the commands.

## What counts as read

Nothing acknowledges a frame. If a sent `open` did not count as read, the site would withdraw it and take the feeder for closed, although a relay has tripped it.
So it counts, and a failed relay shows only as a breaker that does not open. A frame that the kernel refuses does not count.
The kernel accepts frames for an unplugged interface, which a tester found, so the publisher now checks the carrier first.

## Time allowed to live

The usual value is twice the next interval, which is 20 ms after a change. A general-purpose host misses that whenever it is busy, and the relay would take its substitute just when load is shed. It is always 3 s.

## Stalls

The first draft relied on the read of the state to block during a stall. That read runs the engine on the caller's goroutine, so it succeeds while the event loop is stuck elsewhere.
The publisher now also waits for the loop, as the watchdog does. A process can also be paused between its read and its send, so a state older than 100 ms is read again. A pause within the send itself can still deliver one old frame.

## Mistakes of other stacks

| Mistake | Test |
|---|---|
| Changed data without a new `stNum`; the order of the validity bits | `TestEachChangeOfAValueOrAQualityIsANewState` |
| `sqNum` wraps to 0 | `TestCountersWrapToOne` |
| Stale values after a change of the layout | `TestChangeOfTheTableKeepsTheLayoutAndEndsRemovedCommands` |
| Unpadded frames | `TestEachFrameFitsEthernetWithoutPadding` |
| A change whose first frame is lost | `TestStateIsRepeatedAtDoublingIntervalsWithinItsTimeToLive` |

Accepting a decreasing `stNum` concerns subscribers.

## Other implementations

tshark 4.0 decodes every frame in CI, and its identifiers are compared with the ICD file. These ran once:

- libiec61850 1.6.3's subscriber followed an order, a release and a restart of the controller. It took every frame that it got for valid, read the qualities as intended, and accepted `stNum` 1 after the restart.
- Its model generator read the ICD file, and found the same control blocks and addresses.
- `xmllint` validated the file against the SCL schema 2007B4.

The drop-in has not run under systemd. The fault script runs the controller with `CAP_NET_RAW` as its only capability, and without any.

[Benchmarks](../docs/benchmarks.md#field-protocols) has the times from the action time to the first frame. The p99 of 2 ms holds with 16 feeders, and is missed
with 250 feeders and eight polling DNP3 masters. The [DNP3 entry](dnp3.md#speed) has what was ruled out.
