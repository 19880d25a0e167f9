# Modbus and IEC 104 on one station

The figures are from real processes over loopback, on a shared 32-core AMD EPYC host with a load average of 10 to 30.

## The IEC 104 library

The library's state machine was later replaced; see superseded-writes.md.

otfabric/go-iec104 v0.3.0 has the state machine, the timers and the codec, has no dependencies, and takes a `net.Listener`, so the Modbus
listener fits under it. Its `Serve` returns at the first accept error that is not a timeout, such as EMFILE, so our listener retries those itself.
Three of its features are not used:

- `Enqueue` delivers to only one connection of a redundancy group, and replays a backlog. Equipment that follows the output would
  replay old outputs after a reconnect, among them restorations.
- `Broadcast` serves sessions in turn, so one master with a full window delays the others for up to t1.
- `Mux` accepts a deactivation for every type and has no rule for the global address. A table of six request types does both.

Each connection has a reporter that sends the difference between the current state and what it last sent. It needs no queue and no overflow
rule. The price is that a master which is slower than the changes misses values in between; the output journal has them. One mutex covers reading and sending,
or an interrogation's reply could overtake a newer spontaneous value. The first draft recorded a report as sent only after both of its ASDUs. With STOPDT
between them, and a value that then returned to its earlier one, the master would have kept the wrong value. It now records each ASDU.

## Quality bits

IV means "do not use", while equipment must follow an invalid output. Setting only NT was considered, and rejected because a control room
reads a value without IV as good. So IV is "not valid", NT is "not armed", and the wiring page tells the gateway to pass such values on.
That leaves no way to say "this 0 is no value at all", after a start with an empty disk. A separate flag arrives in another ASDU, so SB says it in the value's own quality.

A setpoint is rounded, not refused, if it has a fraction: a master that scales MW gives 1500.0001, and an emergency is the wrong time to refuse it.
A value between 0 and 1 is refused, because 60,000 with its bytes reversed is 9e-39, which would round to 0 and end a hold.

The proposal lifetime is 24 hours on IEC 104. With Modbus's 5 s, two commands that are 10 s apart could never confirm each other, and a runner-up, which
leaves no hold, would vanish although its master never lowered it.

## Limits

One controller of five was pinned to two cores. A flood came from one address for 8 s, while another master read every 50 ms. Ranges are over three runs.

| Flood | 9b27cf8: CPU, % of a core | Other master's median read | Now: CPU | Other master's median read |
|---|--:|--:|--:|--:|
| 30 connections that pipeline reads | 186-190 | 26-30 ms | 7 | 0.5-0.8 ms |
| 30 loops of connect, read, close | 114-160 | 0.7-1.0 ms | 37-44 | 0.4-0.5 ms |
| 4 loops of connect and reset, without waiting | 131-144 | 0.4 ms | 8-10 | 0.6 ms |
| 30 connections that pipeline IEC 104 test frames | | | 5-7 | 0.6-0.7 ms |
| 30 loops of connect, STARTDT, close | | | 40-48 | 0.3-0.5 ms |

Neither version was fenced. Without a flood the controller takes 1%. A third of the reconnect loop's profile is context switches.

- The old limit answered excess requests with exception 6, which costs as much as answering them. The limit is now in `Read`, where TCP slows the
  master, and where it also covers the frames that the IEC 104 library answers itself. Each connection has its own bucket with an equal share. A shared
  bucket was rejected on paper: cancelled reservations of evicted connections leave a debt that the other masters pay.
- Wrong guess: that buckets which start empty, and a limit on evictions, would bound a reconnect loop. It still took 124 to 138%.
- 1,000 accepts per second cut that to 35-58%, but the kernel's backlog of 4,096 then made a new master wait 3.7 s behind the resetting loops.
  With 500 per second and a backlog of 128 it waited at most 62 ms. A flood with thousands of parallel attempts can still fill the backlog, and needs a firewall.
  Established connections are not affected.
- Eviction takes the longest idle connection, not the first opened, so that a master's working connection outlives its leaked ones.

Every bind error is retried, also "address in use": a controller that exits is one of the t faults, and equipment sees a lost connection either way.

## A restart showed the previous output

A controller that was killed as soon as its master had read a new output came back with the output before it, in 12 of 12 trials. The journal entry
waited in memory for the next decision's flush. Equipment that follows an invalid output would have restored load for 70 ms, or for as long as the controller was cut off.
A new value is now written before it can be read, with the 20 ms bound of a decision: 0 of 12. That is one more write for each change of the output.

A sync before each change would also cover a power loss, but would put the disk on the path to the breaker. So the wiring page has a rule instead:
after a reconnect, equipment does not restore load until the controller is armed.
