# A removed origin reported a change of the committee by time alone

- **Found by** a model tester of the core, by reading. The test below reproduces it on the engine; it was not shown on real processes.
- **How it showed:** a change that removed its own origin succeeded although the new committee had no quorum. An operator would then switch off the old acceptors, which the handover still needed.
- **Cause:** a removed controller gets no decisions, so it waited only for the start slot to pass. That is right for other changes, which a decision commits. A committee is committed in advance.
- **Fix:** such an origin sends a term query to one new acceptor in each slot. The reply now states the newest decided slot. Without one, the request ends with 504.
- **Test:** `TestRemovedOriginReportsSuccessOnlyOnceTheNewCommitteeDecides`.
- **Cost:** one probe per slot until the reply, which comes about a slot later.
