# The interfaces of load groups

The engine decided levels for groups, but no user could order one, and every figure assumed one number for the cluster.
With North at 40 MW, the status, the fleet view, the alerts and the event report would all have said 0 kW.

## Which figures include the groups

| Option | Result |
|---|---|
| Add the levels to `output.setpoint_kw` and Modbus registers 0-1 | Rejected. Equipment that applies its own fraction to the output would shed for another area |
| Leave every figure, and add new ones | Rejected. `fleet` would show "Ordered 0 MW" and `GridpactLoadShed` would stay silent |
| **Equipment's output stays grid-wide; figures for people are totals** | Chosen. `total_kw` stands beside `setpoint_kw`; the fleet's `output_kw`, the pages and the report have the total |

The total counts a nested level once (`shares.SumOutput`). It needs no division among the sites, so each event can carry it.

A group's `shed_kw` first counted only the listed sites. A site that died with its share then made its group short,
while the fleet view counted the same load as shed. Both now use the site's last contact, and `shares.DescribeGroups`
is the only place that computes a group's shed load. A released group with a dead site would still have read 0 kW
throughout, so groups also got `stranded_kw`.

## Where past levels are stored

The last share of an absent site and the event report both need the levels of past slots.

| Option | Cost |
|---|---|
| A wider cell in the history, or a wider entry in the output journal | Up to 240 bytes in every slot, instead of 64 or 32 |
| A file of changes | Its own recovery, retention and rewind |
| The audit log | It can drop entries, and has no place for "unknown" |
| **The lists of a slot** | Chosen. Equal lists are already shared, so a change costs at most 250 bytes, and a steady slot nothing |

An output span takes its levels from the record of its applied slot. Two limits remain. A decision from catch-up has no
levels, so a controller that was away reports the last share of a site that was absent then as unknown; guessing that
the levels had not changed could show stranded load as restored. And an output that was adopted from a peer is unknown
in the report.

The first report on real processes lost the energy that a crashed site had kept: levels mark the stored output as
outdated, so the entry of the crash had no output. The span now takes the last running entry, unless that was changing.

## Relays

A raise first reused the path of an operator's command. Reading that path showed three faults, before any run:

- It dates a command by the opening of the connection. A relay that stays connected would have been refused for good
  after the group's first release. A raise now counts from its arrival, like a proposal. The price is that a raise which
  TCP delays past a release sheds again. A missed raise is the worse error.
- It answers after the application, up to 424 ms after the write, and Modbus answers within 400 ms. A master's raise is
  now confirmed by its decision. None of 40 writes at random times got exception 11; the slowest took 284 ms.
- A relay writes every second. Each write would have cost an offer and two audit entries among the commands. A raise
  that is in force now returns at once.

The level points do not follow the flag "valid". With 250 groups, each change of it would have taken 13 of the event
buffer's 2,048 entries.

## Times

The API takes only times with an offset, and the CLI resolves local ones. `16:00` at 16:01 could mean tomorrow, as in
`at`; an operator who is a minute late would then shed nothing for a day, so it is refused. Go silently uses UTC for an
unknown `TZ`, so that is refused too. `release --to all` would restore nothing, and an empty `--group` from an unset
variable would order the whole cluster. Both are errors.

## Speed

Ten real processes on loopback with their data on a disk, on 4 cores of a host with a load average of 70 to 120. One
run each; commands were sent at random times, 20 of each kind. Median and maximum in ms:

| | 3 groups, 2 in an order | 250 groups, 39 in an order | Limit, on average |
|---|--:|--:|--:|
| HTTP order, until applied | 343, 418 | 321, 437 | 299: half a slot, and the action time |
| `gridpact order` | 361, 444 | 298, 447 | 299 |
| Modbus raise, until decided | 199, 284 | 152, 283 | 125, and the decision |
| Modbus raise that is in force (200 writes) | 0.05, 21 | 0.07, 2.1 | |
| Modbus read of a level (200 reads) | 0.03, 1.6 | 0.08, 3.6 | |
| `gridpact fleet --groups` | 10, 25 | 15, 22 | |

Reads from a fake controller with 250 groups, 48 of them ordered, and a quarter of the sites absent
(`go test ./internal/api -run - -bench GroupReads`), mean in ms:

| | 250 sites | 2,500 sites |
|---|--:|--:|
| `/v1/output` | 0.12 | 0.27 |
| `/v1/fleet` | 0.27 | 3.3 |
| `/v1/status` | 0.47 | 5.2 |
| `/v1/groups` | 1.2 | 6.7 |
| `/fleet/snapshot` | 6.1 | 18 |
| `/metrics`, back to back in its lane of 5% of a core | 45 | 56 |

The worst gap was `/v1/output`, at 1.7 to 2.8 ms for 2,500 sites: each read of equipment divided all levels again, and so
did the event loop at each change of a flag. Caching the site's last share gave the figure above. The other reads run
outside the event loop, about once a second, and were left as they are.

Metrics have series only for groups with an order or stranded load. All 250 groups at 2,500 sites would be 2.5 million series.

## The fleet page

The notices stood below the commands, and named no site. They now follow the figures, and name sites and groups. The
certificates carry only the number of failed breakers, and only sites whose feeders are all inhibited. Naming the
others needs a request to each site, which the page does not send by itself on metered links.

The controls were disabled while a command waited, so a lost reply blocked the release for 60 s. They now stay enabled,
because each command states its slot, and the cluster orders them. The first screenshot with groups showed a button
"Release all" that leaves the groups; it is now named for that.
