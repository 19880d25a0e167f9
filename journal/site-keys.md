# A key for each site

## Problem

All controllers shared one key. A removed site's files, started under a stopped site's id, joined in 1 s and shed the whole fleet.
Revoking a site took three rounds of copying a file to every other site.

## Options

| Option | Cost | Result |
|---|---|---|
| Signatures | 54 more bytes per datagram, and a verification for each (computed, not built) | Rejected: quiet datagrams are about that long |
| A new shared key, sent to the remaining members | Needs a key for each site anyway, and any member can still act as any other | Rejected |
| Sessions with a handshake | A round trip before the first datagram to each peer, and roles rotate in every slot | Rejected |
| **Static X25519 secrets for each pair** | 48 µs once per peer; no byte on the wire | Chosen |

The pair's key is HKDF-SHA-256 of the secret and both public keys, salted with the cluster key. A tag covers sender and receiver, so one key serves both directions.
The cluster key stays, because a rewind replaces it to keep unrewound controllers out.

## Decisions

**A site without a public key has the secret 0.** Moving to site keys is then an ordinary replacement, and can go site by site. That is necessary:
1,000 keys are 32 kB that do not compress, and a change must fit about 20 kB on a link of 64 kbit/s. Once every member has a key, the secret 0 is refused for every id.

**Adding a site without a key stays possible, unless it would undo a revocation.** Always refusing it would break the released procedure for clusters that have never removed a site, for no gain.

**Old keys are accepted for only 10 s.** The first idea was to keep accepting them, so that a site that was down for long could always return.
But whoever has a site's old private key can compute its secret with every peer, and so act as any peer toward that site.
The price: a site that knows no running peer's key needs a current cluster file.

**A wrong public key delays its change.** The site reports that it is not ready, so a typo cannot cut it off. Limiting a change to t keys, as for addresses, would have taken 34 changes for 1,000 sites.

**A fenced site alternates between the keys of its current and its pending epoch,** every 4 s. It can have missed the start of the epoch, and its peers would then refuse every datagram with which it could find out.

**The engine, not the key, revokes a removed id.** Dropping its public key would leave a site that was down unaware of its removal, and the open slots of a removed committee pending forever.
So its datagrams still authenticate under its own id, and `protocol/revocation.go` ignores all but queries and requested votes.

## Restored backups (N509)

All data directories went back to an epoch whose private keys `key replace` had deleted. A cluster file of a later epoch supplied the keys only until its controller was live.

| Option | Verdict |
|---|---|
| Keep the old private keys | The restore would make every replaced key valid again |
| Keep accepting both the file's keys and the stored ones | The same |
| The controllers apply the file's keys as a change of their own | One edited file could start a change, and repeat it for ever |
| **The file's keys override the stored ones that they replaced, and the next change stores them** | Chosen. The file's removals count too, but an operator must store those |

Epoch numbers repeat after a restore, so the old file can still look newer. Hence a key that a loaded epoch has had overrides nothing, and the first change may not skip the file's key.

The first version still accepted a removed site until its peers were live, because a cluster file keeps the keys of removed sites. The test on real processes showed that.

Without such a file or a signature, the cluster waits. In one run, site A replaces its key after the backup. In the other, someone who has A's old key and the cluster key runs the same steps
on another host. The peers' restored files are equal in both, and so are the datagrams, up to the random new key. Accepting the first would accept the second.

That does not make the wait necessary, because the restored epoch already accepts whoever has A's old key. A signature of the new key by the old one would admit nobody else.
[AV1](bugs/av1-replaced-key-fences-site.md) adds that signature.

## Measurements

On an AMD EPYC, `go test -bench . ./internal/sitekey`: a tag takes 0.38 µs, 1.4 µs if its pair's key was evicted, and a secret 48 µs.
With `crypto/hmac`, which allocates for each key, a tag took 0.24 and 4.2 µs.

| When secrets are derived | Result |
|---|---|
| All at the start | 48 ms for each of 1,000 processes, or 1.5 s of a 32-core host (computed) |
| The committee's at the start, the rest in the background | X25519 took 15% of the CPU time of a restart of 140 processes on 4 cores. Service returned after 2.1 to 2.4 s, against 1.6 s at 1fb2fd03; other changes lay in between |
| On first use, and 16 per slot in a goroutine of its own | 1,000 peers are complete after 21 s. The first 80 s of the storm took 6.6 cores, against 4.8 at 1fb2fd03; other changes lay in between |
| On first use, and 8 at each reload of the keys, the committee first | It adds no wake-up. 1,000 peers are complete after 4 minutes, and 10,000 after 42. Until then a new peer delays one datagram by 48 µs |
| **On first use, and at each reload 2 ms of the committee's, or else one other. An acceptor always takes 2 ms** | Chosen for its [CPU time](controller-cpu.md). The committee takes 4 to 6 s instead of 17, but 1,000 peers take 31 minutes, and 10,000 take 5.5 hours. Until then a head with 11 new relays loses 0.5 ms, or 11 ms on a processor that is 20 times slower (all computed) |

The storm on 1,000 real processes, 200 slots, three alternating runs on one 32-core host, with the second option (9b5403c2 against d0ad70f6):

| | Shared key | Site keys |
|---|---|---|
| Decision, p50, ms | 100.0, 100.4, 100.9 | 100.6, 101.6, 100.4 |
| Decision, p99, ms | 126, 118, 117 | 117, 131, 119 |
| CPU, cores | 5.5, 5.4, 5.4 | 6.3, 6.9, 6.8 |
| Memory, MB | 14.4, 13.3, 13.2 | 14.2, 15.8, 15.3 |

No slot was late. These runs of 50 s include most of the background derivation, which is n² in total.

## Failures

- With site keys, the first sites of a grown cluster could not authenticate the added ones after losing their disks, and started a second cluster at 0 kW.
  That was [D2](bugs/d2-second-cluster.md) without a partition. A first start now needs tokens or an operator.
- The fuzzer found a panic in 2 s: `x509.ParsePKCS8PrivateKey` returns a typed nil key beside its error.
