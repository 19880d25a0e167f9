# N187: a datagram that the kernel refuses counts as sent

- **Found by** a model's reading of the fix of R2.
- **Symptom:** with a firewall that refused 4% of the send calls of 16 real controllers, 109 of 114 complete totals differed from a packet capture.
- **Cause:** the node did not tell the engine that a send had failed.
- **Fix:** it cancels that datagram's count. None of 116 totals differed then. The budget stays charged. There is no cost.
- **Tests:** `TestDatagramThatTheHostRefusesIsNotCounted`, `TestCountsOmitDatagramsThatTheTransportRefuses`.
