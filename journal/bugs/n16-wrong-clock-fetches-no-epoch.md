# N16: a site with a wrong clock never fetched a missed epoch

- **Found by** a model tester of the core, on real processes (`clocks/wrong_clock_cannot_fetch_epoch`).
- **How it showed:** a site that had missed a change of the committee, or had an empty disk, started with a clock 5 s off. It kept its old output, and reported "fetching the configuration" instead of the clock.
- **Cause:** a circular wait. A frame needs the configuration, and its chunks needed a clock within 2 s.
- **Fix:** chunks and their requests carry full timestamps, and are accepted at any age, like probes. A replay is harmless: a chunk belongs to a committed epoch or to a hash, and a request is answered within the budget, at the requester's address.
  The other option, a provisional time from one reply, would have been a third source of the protocol's time.
- **Test:** `TestControllerWithAWrongClockFetchesAMissedCommittee`.
- **Cost:** 4 bytes for each chunk and request.
