# One station for all field protocols

## The problem

Modbus and IEC 104 each had their own list of points, validation of readings, addressing of inhibits and classification of errors. They had already diverged: only
Modbus could withdraw a value, and it refused a site's whole block of reports for one faulty contact, which opened 15 MW for an order of 4.
DNP3 would have copied about 650 further lines of `iec104`, and load groups would then have had to be added three times.

## What moved

`fieldbus` now has a table of monitored blocks and one of controls, each with a column for each protocol's address. A protocol converts a written value to a
`float64`, and `NewOperation` validates it. Selection, the event buffer, the tracking of delivered commands and the classes of outcomes moved too.

| Lines without tests | Before | After the move and DNP3 |
|---|---|---|
| `iec104` | 1,849 | 1,159 |
| `modbus` | 514 | 541 |
| `fieldbus` | 1,105 | 2,447 |
| `dnp3` | | 1,931 |

So the move removed no lines in all: the buffer gained classes and a second mode, and the controls a read-back, both for DNP3. Modbus keeps a map of its own, because its registers
mix points with other values, and it reads the feeders without the rest of the state. The reporter of IEC 104 also stayed, because the DNP3 cursor would send a value that has returned, and all points at each connection.

## An invalid value in a block

| Option | Result |
|---|---|
| Refuse the block | The bug |
| Accept only the position 3 | A meter that sends 0x7fffffff has the same effect |
| Store the rest, and return an exception | An exception would no longer mean that nothing has changed, and some gateways reconnect after each |
| Always accept | A wrong word order would pass commissioning with only a log line |
| Take the value for none, and refuse only if every feeder in the write has one | **Chosen** |

A DNP3 select has the same problem, because a master does not operate after any refused object. There the refusals wait for the operate request.

## Room for further interfaces

The census had two bits for the interface, beside the site. A third bit would have cost a byte for the sites 4 to 7 and 512 to 1,023, in every cluster.
The further bits now stand above the site instead. The first four interfaces keep their bytes, and a request of a later one takes 3 bytes instead of 1 or 2.
Stored states already had a whole varint for it, so nothing is migrated.

The source `dnp3` was harder. These options were compared by argument:

| Option | Result |
|---|---|
| A fourth default name | An unchanged cluster file with any `sources` would get other masks and another hash than its stored epoch |
| A default that depends on the file's version | An upgraded cluster needs `config apply` first, and its exported file lists the sources of every site |
| Share the name `iec104`, or the lab's bit | One protocol's 0 kW would end the other's hold |
| A fixed bit outside the names | A second representation in every conversion, and a special case for a cluster that already uses the name |
| Implied: the last name of each cluster, at each site with the three default names | **Chosen.** No stored configuration changes |

It has two costs. After `resume`, a site without its disk also waits for `dnp3`, even if nobody uses it; four tests showed that at once. That is right, because the cluster
cannot know who held the load. And the first declared name now renumbers `dnp3`, which the engine already handles.
