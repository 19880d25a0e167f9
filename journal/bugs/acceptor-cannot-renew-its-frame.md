# An acceptor on a busy link could not renew its frame

- **Found by** a model developer, while tracing campaign seed 9501923. All figures are simulated.
- **How it showed:** with 8 of 22 controllers down and most links at 64 kbit/s, acceptors were fenced when their first frames expired, after 90 s.
- **Cause:** a frame needed fast answers from a majority in one read. With t acceptors down that is nearly all, and most answers wait in a queue.
- **Fix:** an acceptor keeps each member's narrowest sample for 30 s, unless a later one contradicts it. After a read has failed, those samples can renew the frame.
  They widen by drift, and the frame expires with the oldest, so it proves as much as a frame of that age. It only prolongs a verification.
- **Test:** `TestAcceptorRenewsItsFrameFromTheFastSamplesOfSeveralReads`. In the scenario, a clock became unverified on 20 of 20 seeds, and now on none. The run failed on 10 of 60 seeds, and now on 2, which were not traced.
- **Cost:** one more sample per member in memory.
