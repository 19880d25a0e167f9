# The fleet view

## Problem

A control room had to add up the status's four balance figures itself to learn how much of an order was shed. The dashboard describes one controller's slots, costs 1 Mbit/s at 1,000 sites, and has no commands.

## Options

| Option | Cost | Result |
|---|---|---|
| Ask every site's API | 2,500 requests over the control links for each update, and absent sites do not answer | Rejected, not built |
| Sum the shares in acknowledgements | Bytes in every slot, for a number that the marks imply | Rejected for shares. Measured feeders need it: see [feeders](feeders.md) |
| **Derive it from the roster, the marks and the [balance](balance.md)** | 1.5 ms and 344 bytes for each request at 2,500 sites | Chosen |

## Decisions

- **Shed is a lower bound, and shed plus short is the output.** The uncertain part has its own figure, so an operator who orders more knows by how much that can overshoot.
- **A controller that is not armed returns null.** A script would take an old number with a flag for a current one.
- **The roster does not tell live from fenced.** The first design had only listed and unlisted sites. But a site with a wrong clock can stay listed, and its share would count as shed.
  The roster has its clock defect, so the status now passes that on. Other causes of fencing at a listed site, such as a clock that it cannot verify, are in no datagram.
- **The server filters and truncates.** All sites take 400 kB, and the page's 250 rows 31 kB. The first version sorted only truncated tables. A screenshot showed 10 of 25 zones, so a failed zone could be out of sight; problems now always come first.
- **An unknown zone is an error in the API, but not for the page,** which would stop updating when a change renames its selected zone.

## Measured details

With feeders, a certificate has only the fleet's sums. Only the last option was built.

| Option for a site's or zone's load | Cost | Result |
|---|---|---|
| Derive it from the decided window | None | It is nominal, and hides what an operator looks for: failed breakers, exports and inhibits |
| One sum for each zone in certificates | About 150 bytes for 25 zones, to every site in every round of an event | No detail below a zone |
| Link to each site's own API | A route and a token for each site | An absent site, which has the stranded load, does not answer |
| **Query the site, or its witness** | Two datagrams for each site, on request | Chosen. The engine keeps no state for it; the node paces and repeats the queries |

An inhibit is stored with the feeder's name and point, and matches by either. The first version never rewrote the pair, so a new name and a
later new point would have ended it. It takes effect before it is stored, unlike maintenance: a stalled disk must not let a breaker move.

`repro/reports/fleet_matches_the_sites_shares.py` compares the view with each site's own registers, on nine real processes. The 2,500 sites of the browser tests come from a fake controller.
