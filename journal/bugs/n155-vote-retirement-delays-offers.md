# N155: retiring recovered votes made every 16th slot late

- **Found by** the set-up of `rewind/rewind_behind_discards_history`, which failed in 2 of 5 runs of all scripts.
- **Symptom:** after an outage of 2 h, a fault-free slot closed as `refused` under a confirmed proposal. It was always a multiple of 16.
- **Cause:** recovery adds up to 1,024 votes per attempt. Every 16th slot, each acceptor read the history for all of them at the slot's start, in the call that also makes its offer.
  With 20 processes on three cores that call took up to 56 ms, so the offer missed the collection. bdbd3e2 has the same loop.
- **Fix:** more than 128 votes are retired after the slot's decision, and in the slot after they arrive. That took up to 12 ms under the same load.
- **Tests:** `TestRecoveredVotesAreRetiredAfterTheNextDecision`; the script, unchanged.
- **Cost:** none measured.

| Option | Why not |
|---|---|
| Retire at most 128 votes per slot | Recovery is faster. The votes of a long outage would pile up, and each report visits all of them |
| Always retire after the decision | One more wake-up, for a pass over at most 16 votes |

With 115 processes on three cores of a loaded virtual machine, 3 of 66 runs of the script still had a refused slot, none a multiple of 16. Seven such slots were then traced.
In each, a process was 24 to 133 ms late, and the collection of five controllers ends after about 32 ms. Storing the recovered slots adds to that load.

Wrong guesses: a rotation, a new history segment, and the latency of fsync. The first refused slot was a multiple of 128, on a real disk.
