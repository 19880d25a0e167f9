# N61: a copy that was once rewound expired new holds

- **Found by** a model tester of the operator's tools.
- **Symptom:** long after a rewind by 8 hours, a cluster resumed without any state. When a replica with its old disk returned, a confirmed hold for an hour ended.
- **Cause:** the state's rewind distance was 0 again. A merge took the copy's higher one for the newer, and moved the hold back by it.
- **Fix:** only the state says which distance is in force. A process exchanges no record before it has a frame and a current timely state. It then moves each copy with a lower distance, and only relabels one with a higher. Merges of received records move nothing.
- **Rejected:** converting at any first state. That can be a stored one from before the rewind, and the record would then move twice.
- **Tests:** `TestRecordWithARewindThatTheStateHasLostExpiresNoHold`; repro/rewind/rewound_site_expires_new_holds.py.
- **Cost:** a record that reaches a starting controller too early is sent again after its timeout.
