# S14: a site stayed fenced after a change that it had missed

Model testers of the changes and of large clusters found three causes, on real processes. In each, the site kept its old output.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `configuration/site_cannot_fetch_from_added_peers` | All peers that the site knew were removed. It sent no term query and no request to an ID beyond its stored epoch, and had no address for one | It sends both to the source address of that peer's datagrams. A download that has lost its source also continues at such a peer | `TestControllerFetchesEpochsFromPeersThatItDoesNotKnow` |
| `configuration/moved_site_never_follows` | The socket was bound to an IP address that the host had lost, and the new address could be learned only through it | Every 2 s, the transport tests whether it could still bind its address. If not, it uses the wildcard address on the same port, and the status has `listen_address` | `TestTransportUsesEveryAddressWhileTheHostHasLostItsOwn` |
| `scale/missed_epoch_fetched_from_narrow_peer` | With trunks, the source was drawn from the own zone, whatever its link. One with 64 kbit/s sends 96 bytes per slot | A peer in the zone is drawn only if its chunks are as large as those from across the trunk | `TestFastSiteBehindATrunkAsksNoNarrowPeer` |

## Options

- The acceptors of a newer cluster file could be probed. That fails with the installed file, which nobody has to update.
- Members could send term queries to all unlisted sites. That costs traffic in every outage.
- A permanent wildcard address needs no test, but controllers with one port on several addresses of a host could not start.

## Cost

A datagram with an invalid tag and an unknown ID can cause one term query per second to its source, which is not authenticated. Requests follow only an authentic reply.
A fast site in a narrow zone fetches across the trunk. A site whose IP address and port are both replaced still needs the old address until the change is in force, or a restart with the new file.
