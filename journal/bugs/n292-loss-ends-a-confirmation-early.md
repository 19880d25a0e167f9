# N292: loss beside a dead replica ends a confirmation early

- **Found by** a model tester of the second fix of [N217](n217-reply-waits-for-failed-own-disk.md), which caused it.
- **Symptom:** with one dead replica and 3% loss, 3 of 303 writes got 504 after 1.7 s, just before they would have been confirmed. They act, and a repetition is confirmed.
- **Cause:** a replica counts as unresponsive from the send of its third unanswered record, and the waiting reply is then sent at once.
- **Attempt, failed:** allow one more record. The tester's script still got 504 for one of its four writes, instead of all.
- **Why that fix stayed:** without it, a client that writes in sequence sheds its next stage 2 s late after two crashes.
- **Fix:** a write needs no replicas, so the early reply is deleted.
- **Test:** repro/links/lossy_link_ends_confirmation_early.py.
