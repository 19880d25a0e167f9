# SE8: a site's key acted as any peer toward that site, and a removed site still had a say

- **Found by** a model's reading of the journal.
- **Symptom:** an unchanged controller started under id 1 with the key file of site 0, and with a cluster file in which the two public keys were
  exchanged. Site 0 took it for site 1, and answered it: 22 authentic datagrams in 4 s (one run).
  In a test of the engine, a probe of a removed site made a member fetch history from before the cluster's first slot. No run of unchanged programs showed that.
- **Cause:** a pair's key was derived from the X25519 secret alone, which is the same whichever id has which key. And the filter for removed sites passed
  their probes whole, with the oldest slot, the wait for disks and the term that those state.
- **Fix:** the pair's secret is hashed with both public keys, in the order of their ids. A removed site's probe is only answered, and its statements are dropped.
- **Tests:** `TestSiteKeyDoesNotActAsAPeerTowardItsOwnSite`, `TestProbeFromARemovedControllerDoesNotExtendTheHistory`;
  repro/security/site_key_acts_as_another_peer.py.
- **Cost,** derived: one SHA-256 per peer and start. All tags change, which wire version 7 covers.

## What remains

A **modified** program with a site's private key and the cluster key can still act as any peer toward that site. The site verifies a tag by computing it
from its own files. So in one run a peer sends a datagram, in the other the holder of a copy of those files does, and the bytes are equal. Only a signature
in each datagram or a handshake with each peer separates them, and [both were rejected](../site-keys.md#options). That holder can already act as
the site itself toward all others, and replacing the key ends both. `TestKnownIssueSiteKeyDerivesTheSigningSecretOfAPeer` is the expected failure.

A removed site keeps its key for three purposes: to learn of its removal, to follow the terms, and to answer for the open slots of its committee.
It could fetch every later epoch. It now gets the epoch of its removal in place of a later one (`TestRemovedControllerGetsNoEpochAfterItsRemoval`).
A former acceptor also gets the first epoch of each new committee within the retention, because it needs the term to answer. Stating an older epoch in the probe replies was rejected:
peers hold different ranges of epochs, so the site could wait for one that nobody serves. It can still read the time, which is UTC, and stands unencrypted in the datagrams. A controller that was down during the removal has the same files and
datagrams as in a run without it, until it hears another member.
