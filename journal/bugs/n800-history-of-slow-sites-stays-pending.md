# N800: history that only sites with slow links held was never fetched

- **Found by** a model tester of the core, on real processes.
- **Symptom:** after new disks at all acceptors and `resume`, every earlier slot stayed `pending` there, although two running sites had them.
- **Cause:** catch-up asked only acceptors and well-linked sites, however often it had failed.
- **Fix:** after 16 attempts, and while slots are being marked, every second fetch of an acceptor goes to any listed controller. The others then fetch from the acceptors.
- **Test:** repro/history/history_stays_pending_after_resume.py.
- **Not chosen:** letting every controller do so. After an outage, all of them have an open gap, and would load the narrow links.
- **Cost:** while a gap cannot be filled, narrow and metered links get their part of the acceptors' fetches, which slow down to one in 16 s.
