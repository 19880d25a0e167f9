# N72: a proposal from a clock that was ahead survived a later release

- **Found by** a model tester of the promises.
- **Symptom:** a site with a clock 10 ms ahead accepted a proposal at the end of a slot. A later release through another controller got 200, and 120,000 kW stayed shed.
- **Cause:** the release waited for early cut-offs, but by its own controller's clock alone.
- **Fix:** it waits for the newest cut-off that any site can have passed, given the clock bounds of that site and of this controller. The wait belongs to the queued command, so it ends with it, and later commands neither prolong it nor overtake it.
- **Rejected:** twice `ClockTolerance` is too little on slow links. One deadline for all commands would outlast a step of the clock, and repeated releases would move it for ever.
- **Tests:** `TestReleaseEndsAProposalFromAClockThatIsAhead`; repro/clocks/clock_offset_lets_proposal_survive_release.py.
- **Cost,** computed from the bounds: a release is on average 76 ms later on 5 ms links, 276 ms on 55 ms links, and 1.3 s on 305 ms links. Proposals from that time are ended too.
- **The limit** of the wait was 2 s at first, and is 3 s of a command's 4 s (`TestReleaseWaitsForAClockThatIsThreeSecondsAhead`). A release that waits so long has three slots left, and can expire.
  Computed for 5 sites with 330 ms, 16 kbit/s and a `confirmation_count` of 4, it needs at most 2.4 s.
- **Left:** with every parameter of the links and that count at its limit, it would need 3.9 s, and 7.2 s with the narrowest trunks (`TestKnownIssueProposalOutlastsTheWaitOfARelease`).
  A wait without a limit was built and undone: by those figures, every release would expire there, even with correct clocks.
  Beyond the wait, two runs look alike to every controller: a proposal just before the release from a clock that is over 3 s ahead, and one that much later from a correct clock, on a link whose delays differ to match. The second must shed.
