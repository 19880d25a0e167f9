# N51: a pipelining Modbus master delayed its own emergency

- **Found by** a model tester of the clients. The fix of H3 had caused it.
- **Symptom:** a master wrote a changing value on a timer, without waiting for replies. After 15 s at 4 writes per second, its rise was shed 14 s late. No fault was needed.
- **Cause:** a connection read its next request only after the last write was confirmed, so it ran two writes per second.
- **Fix:** requests run when they arrive, and only the responses wait, in order. The 0.8 s count from the arrival. Input registers are read when their response is sent, so that it is never stale.
- **Not chosen:** responses out of order. The transaction ID allows them, but a master that has only ever seen them in order may not check it.
- **Elsewhere:** IEC 104 already ran commands on arrival. A client that waits for each reply is N52.
- **Tests:** `TestPipelinedWritesRunBeforeTheFirstIsConfirmed`; repro/interfaces/modbus_write_backlog.py, in which the rise now takes 0.5 s.
- **Cost:** one more goroutine for each connection.
