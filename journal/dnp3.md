# The DNP3 outstation

No Go library had both a usable licence and a track record, so it is written from the protocol's facts. The standard was not at hand: the facts come from other
implementations and their issue trackers. No field device has been tried.

## Which events a master gets

Equipment must never repeat an old `open`, while a control room wants every change. IEC 104 has two mechanisms for that: a difference to what each connection has sent, and a buffer.

| Option | Result |
|---|---|
| Buffer every event for everyone, as most outstations do | A gateway that reconnects replays old commands |
| A difference to the confirmed values of each connection | Needs three repairs for a value that returns: after an unconfirmed event, a static read, and a report on a redundant connection |
| A difference for each master, across connections | Two programs on one host take each other's events |
| The newest change of each point, from the one buffer | **Chosen** |

Static reads come from the buffer's own state. So every value that any master has is followed by an event with a higher sequence number, and the three repairs are not needed.
A new connection starts at 0 and gets all points, which also serves masters that skip the integrity poll. The price is one event for each point at each connection.

Each fragment of a response is built when it is sent. A frozen snapshot is usual, but its last fragment could deliver a command many seconds after its end.

## Flags and statuses

Masters can discard offline values, and equipment must follow an invalid output. So that is ONLINE with COMM_LOST, whose meaning is "the last known value". Only a placeholder is offline.
Variations without flags are answered with flags, or a placeholder would read as a good 0 kW.

"In force, but not protected" is status 18. Success would end the master's repetitions, status 1 means an expired selection, and no response would make the master repeat the same sequence number, which does not run.

Class 0 omits the analog outputs. Their level 2 status has 16 bits, and a master can discard a whole response for one object that it does not know.

The null unsolicited response needs the master's address. Without `--dnp3-master-address` it follows the master's first enabling, so a master that only polls never gets one.

## Delayed commands

DNP3 has no acknowledgement numbers. Three things prove that a request is newer than a time: a confirmation, the answer to a request for the link status, and an operate that follows its select.
The last fails for a master that sends both at once, so a select that arrives with further bytes proves nothing. If the network splits such a pair, the outstation cannot tell.

The frame reader checks each block as it arrives. Otherwise one truncated frame would hold back up to 282 bytes of later commands, and run them late.

Three fault scripts were run against builds without their mechanism, and each failed: without the probe, an abandoned 80,000 kW ran; without the reset, an `open` arrived after the inhibit; and tshark found one object without its time.

## A hung gateway

A master that waits for unsolicited responses polls nothing, so its idle connection first counted as a poll, as on IEC 104. But there a test frame ends the connection of a hung master, and here
nothing did: a tester's hung gateway passed `order --test` for the whole 93 s of the run. Now only the master's frames count, the outstation asks for one every 2 s, and 15 s without an answer end the connection.

The same tester found the opposite in both protocols. An idle connection counted only for the feeders without an `open`, so a site whose feeders were all open raised the alarm of a failed gateway.

## Mistakes of other stacks

| Mistake | Test |
|---|---|
| Unconfirmed events are stranded after a reconnect | `TestUnconfirmedEventsOfAGroupSurviveAReconnect`, `TestUnconfirmedUnsolicitedEventsAreSentAgainAfterAReconnect` |
| A request cancels the timeout of an unsolicited response | `TestRequestsDoNotCancelTheTimeoutOfAnUnsolicitedResponse` |
| A wrong operate leaves the selection valid | `TestOperateMustDirectlyFollowItsSelect` |
| Masters repeat sequence numbers on reads | `TestReadWithARepeatedSequenceNumberGetsCurrentValues` |
| Masters skip the integrity poll | `TestMasterThatSkipsTheIntegrityPollAfterAReconnectGetsAllPoints` |
| Masters omit the pulse bit | `TestTripAndCloseWorkWithoutThePulseBit` |
| Masters read only 16 bits | `TestStaticReads` |
| One unknown object discards a response | `TestIntegrityPollHasOnlyObjectsOfLevel2`, `TestStaticReads` |

The three fuzzers ran for a minute each, 875,000 inputs in all, without a find.

## Other implementations

dscsystems' `dnp3-master` 0.8.2 and tshark 4.0 run in CI. opendnp3's master, at its last commit c1dc7165, ran once over TCP and once over TLS, against a real cluster with 250 feeders at one site:

- Its start-up disabled unsolicited responses, cleared the restart, read 2,041 values in several fragments, and enabled them again.
- It reported a load and a position, proposed, ordered, released and inhibited, and got each change unsolicited, also while its command was unanswered.
- A direct order got NO_SELECT, one above the maximum OUT_OF_RANGE, and a 16-bit read of 70,000 kW gave 32,767 with OVER_RANGE.
- Its only warning was for the refused cold restart, which level 2 lists. A master must not restart a controller.

Neither master needed a change of the outstation. tshark did: it cannot reassemble a fragment whose segments continue from number 63 to 0, which is valid. The outstation now starts such a
fragment at 0, and an unreassembled fragment fails the script. The first two guesses were wrong: that tcpdump had lost the last packets, and that tshark rejects a read of a range.

## Speed

An integrity poll of 250 feeders first took 717 µs and allocated 427 KB. Sizing the slices, skipping equal pages and storing commands by value, measured only together, gave 310 µs and 142 KB. With one feeder it takes 13 µs.

[Benchmarks](../docs/benchmarks.md#field-protocols) has the times from the action time to a master. With 250 feeders and eight polling masters, one of three runs missed the p99 of 5 ms.
The first suspect was that each poll reads all feeders under the engine's mutex. `BenchmarkPollOfAllFeeders` gives 10 µs for that, and gave 22 µs for recording the reads; a binary search made it 6 µs.
The names are now joined outside the mutex. At 160 polls per second the feeders hold it for 0.3% of the time, so a published snapshot was not built. The cause of the tail is still open.
On four cores of a host with a load average of 150, one run each gave a p99 of 6.2 ms with 250 feeders and eight polling masters, and 5.5 ms with 16 feeders and none.

On a host with a load average of 160 to 250, the p99 was 4.6 to 9.0 ms, with and without polling masters. There 3 of 1,600 slots with polling masters were late, by at most 10 ms, and none of 800 without.
None of the three fell into the run with polls at the input limit, or into the one with its data in memory. Their cause was not traced.
