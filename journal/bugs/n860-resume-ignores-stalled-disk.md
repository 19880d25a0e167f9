# N860: `resume` ignored running sites whose disks had stalled

- **Found by** a model tester, on real processes: 9 of 18 attempts, and 3 of 7 at 55b1d67d.
- **Symptom:** all disks of five sites stalled during an order. Three restarted with empty disks, and two ran on with the order. After `resume`, all five had a valid 0 kW.
- **Cause:** an acceptor reports a vote only once it is synced. If its newest state was an unsynced vote, it sent nothing, and `resume` took it for absent.
- **Fix:** it sends its newest decided state, without the read's token. The reader merges that state, counts no answer, and asks again.
- **Sibling:** a previous committee's acceptor sent nothing to a handover while its disk had failed, had stalled, or lacked the new term. It now sends the same.
- **Not chosen:** answering as a lost disk. That would count toward "all acceptors have answered", which lowers the quorum, although the disk can return.
- **Tests:** `TestResumeKeepsTheOrderOfAcceptorsWithStalledDisks`, repro/resume/resume_ignores_site_with_stalled_disk.py.
- **Cost:** one reply for each request to such an acceptor. The wire layout is unchanged.

## N955: any revoked site could send such a reply

- **Found by** a model-labelled review of this fix, and shown with simulated engines.
- **Cause:** during a handover, an acceptor took state replies from every revoked site, and relied on the token, which only the asked sites have.
  A reply without a token from a site that was never an acceptor then replaced an order of 50,000 kW at `resume`. It takes a modified program with that site's key.
- **Fix:** of the revoked sites, only the previous committee's acceptors count, as in recovery.
- **Test:** `TestStateReplyFromARemovedControllerDoesNotEnterAHandover`.
