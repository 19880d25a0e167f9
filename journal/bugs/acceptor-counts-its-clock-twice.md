# An acceptor counted its own clock twice

- **Found by** the campaign (seed 7200213), and traced by a model developer. The seed had passed since the draws moved, but 6 of the next 300 failed. All figures are simulated.
- **How it showed:** one of three acceptors was 55 ms ahead, and rightly fenced. During loss and slow links it became live again, and valid outputs differed for that long.
  In some runs it also gave its time to the controller outside the committee.
- **Cause:** `chooseAcceptor` skips acceptors that are unlisted, weak or busy. If it skipped all, it returned the next in turn, which could be the controller itself.
  The answer was stored as a member's, beside the own sample. Two of three are a majority, so the frame held only the wrong clock, and made its step look like a correction.
  In a larger committee, such a frame was one clock short of a majority.
- **Fix:** the controller is not among its own targets. `probeNextMember` and `QueryTerm`, the other senders of probes, already excluded it.
- **Wrong guess:** that small steps moved the reference for steps. A trace of each frame showed one with a width of 0, which no round trip gives.
- **Test:** `TestAcceptorDoesNotCheckItsClockAgainstItself`. The first 66 slots of the scenario failed on 12 of 400 seeds, and now on none.
- **Cost:** none.
