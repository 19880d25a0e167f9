# N1027: a site kept listening on the address of an abandoned change

- **Found by:** a model tester of the core, on real processes.
- **Symptom:** the UDP port stayed bound, also after a restart.
- **Cause:** the sockets followed the pending configuration, even if that was abandoned.
- **Fix:** a live site closes that socket. A fenced one keeps it, because it can miss a repetition of the change.
- **Cost:** none.
- **Test:** `repro/configuration/abandoned_move_keeps_port.py`.
