# Which client owns a source name

## The problem

The decided state knows 16 source names, and no client addresses. After a restart, the first write under a name ends the hold that the site has inherited for it.
One client per interface must work without a setting. But if a second one is allowed to connect, its 0 kW must not end the first one's hold, whatever happens to the disk.

## Options

They were compared by argument, and only the last was built.

| Option | Result |
|---|---|
| All clients of an interface share its name | A second relay's 0 kW restores load, without any fault |
| The first writer owns the name, in memory | After a restart the other client can be first |
| The owner is stored on disk | An empty disk has none, and an old one can name the previous owner |
| The stored owner never changes | A commissioning laptop locks the relay out. And A owns, the disk is replaced, B owns, a backup of the first disk is restored: A ends B's hold |
| A client proves its ownership by rewriting the inherited value | Relays have equal stages, and bounds are rounded |
| Refuse every write unless the settings name one client | A site with one relay and `--modbus-allow 10.0.1.0/24` would shed nothing after the upgrade |
| The settings decide where they can. Otherwise the first writer owns the name, but its writes end no inherited hold | **Chosen** |

The last rule cannot be improved without stored state. In one run A holds, the site restarts with an empty disk, and A writes 0. In the other B holds instead.
The site sees the same, and must keep the hold in the second. The cost is one `release --absent` after a restart during an event, at a site whose settings admit several writers and name none.

Two choices make the common settings unambiguous. Tokens with the role `admin` do not count beside one with the role `propose`. Without an allow list,
the master is 127.0.0.1, which the kernel chooses for a local client that binds no address.

The names are numbered in a canonical order, because equal cluster files must have equal hashes. So a new name can renumber others. The engine then counts all names as used until all bounds are 0.

repro/interfaces/second_client_ends_hold.py tests the three kinds of settings with an empty disk.
