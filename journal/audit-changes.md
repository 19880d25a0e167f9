# Auditing changes, maintenance and the write guard

All runs used real processes on a shared host with a load average of 40 to 150, unless they say simulated.

## Design

| Option | Result |
|---|---|
| Record a change or a planned absence as a fault | Not built: it would switch off the checks of fault-free slots, which are the promise |
| A list of absences that exempt only their own controller | **Chosen** |
| A third cluster for the changes | Not built: its start and its final reads take 27 s at 1,000 controllers |
| Changes after all other steps of one cluster | **Chosen.** The other steps keep their fixed committee, and the old history is read across epochs |

The nine steps take about 105 s. At 100 controllers, a change was in force after 1.8 to 5.7 s, a removal with acceptors after 8.9 s, a new committee after 8.0 s,
and after 10.0 s with a restart of the cluster.

## Findings

| Finding | Cause | Change |
|---|---|---|
| `hold`: the output fell below a dead site's hold after `confirmation_count` went from 1 to 2 | The floor has one count. A rise that two sites confirm replaces it, and the next fall ignores single holds. The reference specification permits that, but the policy page denied it | The page and the check. Keeping such holds needs a floor for each count in the output state |
| `repair-time`: 5.7 s after a restart of the cluster during a change of the committee | The kill interrupted the announcement of the choice. A restarted acceptor with a seal votes in no slot without the choice, and asked only in its own turn | In a stall, an acceptor that has the choice announces it again. Simulated kills in that window: 8 of 24 were late before, and none after |
| Each controller logged a peer problem for each site that joined or left | The report skipped only maintenance and shutdowns | Fixed. The status still lists the site |
| `edited-cluster-file` failed five checks | The stored configuration now wins, so the process ran unobserved | It is observed, and must report the edit |
| `rolling-restart` passed on fddebe7, which does not leave the roster | The restart was immediate | Two of three stay down for 1 s. fddebe7 then fails `output-on-time`, in 1 slot |
| `highest`, 2 of 500 slots on mixed links, with a correct output | A tie with a lower ID is outranked, and is not offered again | The check follows the tie rule |
| `bad-request` | The audit had raised the maximum to its own bad value | It lowers the maximum |
| `out-of-service`: a proposal accepted 24 ms into the slot of the removal | That slot was not yet decided | That slot is exempt for proposals, not for reads |

Two misses of the 2 s remain:

- At t = 30, a restart of the cluster during the second in which the old committee chooses the start slot delays the first timely decision to 2.2 to 3.4 s after the repair (simulated, 200 controllers).
  The three phases are paced by the budget for recovery. Using all of that from the slot's start lowered only the maximum, to 2.8 s, and was dropped.
- With an action delay of 3, a controller is live 2.24 s after the start that follows a clean shutdown, and after at most 1.79 s following a kill.

## Late slots with slow links

Two runs of 1,000 controllers had five slots of 151 to 181 ms in `slow-links` and `emergency-slow-links`.

- The protocol has margin. Simulated with loopback-like links, 950 proposers and 15 slow links, the 985th controller decided after 107 ms in the first slot, and after 30 to 42 ms from then on.
- Each new slowdown makes every controller build a tree before it forwards the decision. From a cold cache that takes 0.9 to 2.3 ms of CPU time, 1.2 ms in the median. For 1,000 on 32 cores
  this is 40 to 70 ms, during which relays wait behind leaves.
- In an earlier record of 1,000, the 90th percentile rose from 43 ms to 83 and 97 ms in the two slots in which the action delay rose. The audit itself uses 0.9 of the 32 cores.

So the rebuild is the probable cause; no run with it removed has confirmed that. Its profile is flat: avoiding the divisions in `GetLatency` and one growing slice saved 9%, which was
within the noise, and was dropped. Forwarding a decision along the previous slot's tree would take the rebuild off the path, and is not built.

## Ordinary clients and the write guard

Each client sent proposals above 0 kW from another address for 25 s, with pauses of up to 600 ms.

| Client | Refused before | After |
|---|--:|--:|
| Go's default pool, 8 requests at once | 40 of 544 | 0 of 648 |
| The same, 4 within 5 ms | 10 of 312 | 0 of 288 |
| Go, sequential, with or without concurrent reads; 2 at once; 8 with as many idle connections | 0 of 927 | 0 of 892 |
| requests, http.client, curl and pymodbus, writing on one connection at a time | 0 | 0 |
| One requests session in up to 6 threads | Not measured | 0 of 73 batches |
| IEC 104, switching by STOPDT and STARTDT, or with select before execute | 0 of 154 | 0 of 170 |
| Two requests sessions with one token, in random turns | 1 of 72 | 1 of 78 |
| Two http.client connections, which do not follow 307 | 28 of 85 | 27 of 81 |
| Two Modbus connections from one address | 28 of 85 | 26 of 74 |
| Two started IEC 104 connections, with direct execution, of which the idle one is not read | 22 of 77 | 24 of 80 |

The guard assumed that a pool opens no connection while one is idle. But it does while the other's request is in flight, and the new one can run first. Such a request now gets 307, if it sheds load.
The last four clients break the documented rule. The server cannot tell their writes from superseded ones, and running such a write would shed load that the master has since given back.

## Open: `counts-kernel` can race with a send at the boundary

With 1,000 processes, two slots each had one datagram more than the kernel counted. After one of them, the next five slots had one fewer, so that datagram was counted once. The check is unchanged.

- A datagram belongs to the slot in which the engine admitted it, and the kernel counts it at the later system call. The audit accepts a sample that was read up to 0.5 ms before the boundary,
  so a single datagram after that read, or one whose thread is descheduled across the boundary, gives this pattern. The host lag in the two slots was 6.8 and 7.6 ms.
- The pacer gives the same pattern by design: it sends a deferred datagram at the boundary, and counts it in the admitting slot. It defers only if queue and serialization exceed 2 ms and reach the boundary.
  All links had 1,000 kbit/s and none was reported slow, so that takes an earlier datagram of the same controller. Within the last 13 ms, that one would have voided the sample or made the difference two.
  This leaves a queue of about 13 ms with exactly one datagram behind it.

So the race is the likely cause. That is an argument from the code; the two datagrams were not identified. A check that is as strict could keep the exact sum across two adjacent intervals,
and drop the sample between them only if their differences are +1 and then -1.

## Two whole runs on 1,000 processes

Both had seed 6301, and neither found a wrong decision, mark or output.

| Commit | Failed checks |
|---|---|
| 164e6bf | New sites were live after up to 3.1 s in `add-sites`, which failed six checks. `counts-kernel` was off by one in three slots. During host lag, one slot was late, one lacked a count, and four counted out a healthy controller |
| dfb7b9f | `add-sites` passes. `counts-kernel`: 7,194 against the kernel's 7,195 in `raise-max-faults`. During host lag of 81 and 103 ms, two marks counted out healthy controllers, and 15 controllers missed the 2 s after a restart, the reported one by 44 ms |
