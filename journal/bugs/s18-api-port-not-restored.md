# S18: the API stayed on the wrong port

- **Found by** a model tester of configuration changes.
- **Symptom:** after a move that was reverted within 10 s, or a swap of two ports on one host, the configured port refused connections until a restart.
- **Cause:** the previous server still held the port, and a failed bind was not retried.
- **Fix:** the old socket [closes at the move](x2-removed-token-on-old-port.md), and `followPort` retries every second.
- **Tests:** `TestAPIFollowsItsPortAndKeepsOneSetOfTokens`; repro/configuration/api_port_not_restored.py.

**Cost,** derived from the fix and not measured: one attempt to bind per second while the port is taken. The old port accepts no connection after the move.
