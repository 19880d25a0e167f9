# A flapping peer vanished from the status in some slots

- **Found by** `TestFaultyPeerDelaysNoDecisionAndIsReported`, when the poll before a first start changed its random draws.
- **Symptom:** `peer_problems` was empty in the last slot, although a peer's datagrams were delayed by 0 to 2 s.
- **Cause:** the status followed only the newest roster. That peer's slowdown was cleared twice in 80 slots, and it was then listed in every second slot. Ten other seeds flapped as often before the change.
- **Fix:** an unplanned absence stays in the status for as many slots as an event about it needs.
- **Test:** the same.
- **Cost:** a returned peer is named for those slots longer. Why its slowdown is cleared was not traced.
