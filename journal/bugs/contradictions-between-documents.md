# 22 contradictions between the brief and the documents

A model that had written none of the code listed them at 55b1d67d. This review against the present documents is model-labelled.
**Code** means that the product changed. **Text** means that the sentence was a mistake. **Limit** means that no implementation can meet it. **Open** means that the promise stands, and the README lists the bug.

## Weaker than the brief

| | Subject | Result |
|--:|---|---|
| 1 | Agreement assumes bounded disk loss; a rewind decides slots twice; a reported slot can stay `pending` | Limit: [old disks](t5-weakened-promises.md#agreement-clocks-and-lost-disks), [absent reporters](d4-reported-decisions-unreadable.md#the-limit). The README now claims it for timing failures, and names the disks. Rewinds and the retention are the operator's choices |
| 2 | Only valid outputs are equal | Limit: no protocol makes all act or none on lossy links. [Adoption](../output-adoption.md) shortens the differences, and the rest is open as SP4 and N571 |
| 3 | "Everyone" means the holders of a lease | Limit: a crash looks like a pause, and the brief requires action with 30 down |
| 4 | A round has two steps; small clusters exceed t+1 and f+2 | Limit for [t+1 message delays](../../docs/lower-bounds.md#rounds). Exceeding f+2 after crashes is open as T1. Small clusters exceed the bounds by the design of the rotation, which is no proven limit |
| 5 | Strides refuse slots; 99.9% is for healthy sites; a one-slot proposal got 200 and never acted | Code for the last: it gets 200 only once an output includes it. Limit for links that cannot carry four instances a second. The real storm is open as N770 |
| 6 | Without slack, a restart with t down stops the cluster | Limit while [old disks are tolerated](../lost-disks.md) |
| 7 | Counts can be incomplete or absent; senders together exceed a budget | Limit for a crashed site's counts. Code for [late totals and corrected clocks](fi6-slots-lack-counts.md). Overtaken slots are open as FI6 and T5, and budgets as T2 and T4 |
| 8 | Shared rounds replace a pairwise schedule; bounds are cited second-hand | Unchanged. [The schedule](../gossip-schedule.md) is a design decision, and the page labels each bound's source |

## Between documents

| | Subject | Result |
|--:|---|---|
| 9 | A slot is applied at its end, or at 198 ms | Text: two pages predated the action time |
| 10 | The audit log takes 512 or 768 MiB | Text: the sum predated the third kind of entry |
| 11 | Restoring a backup | Text: the code recognizes file backups. Only snapshots are forbidden, which is a [limit](n305-old-disks-revert-an-epoch.md) |
| 12 | An edit of the cluster file changes only `api` and `key_file` | Text: it omitted the public keys of a later epoch, without which a restore would revive revoked keys |
| 13 | Any controller takes commands | Text: one page omitted `command_sites` |
| 14 | 1 rise in 50 acts late with feeders, or 2 to 8% | Text: the page gave the best measurement. The delay itself is open as N584 |
| 15 | The fieldbus pages refuse the writes that feeders need | Text: both omitted the feeders' objects in those sentences |
| 16 | A Modbus write is answered within 400 ms | Limit: TCP delivers no response before a lost earlier one. Text: the page omitted the two round trips for which a write waits for a pending close |
| 17 | Every audit log has every decided command | Text: the changelog omitted "while in contact". Fetching missed commands would be possible, and is not built |
| 18 | Service within 2 s; no late slot in a change of the committee | Open as S21, T6 and N572. The 9 s without a decision were on [saturated hosts](../ten-thousand-processes.md), which the README lists as a limit |
| 19 | Requests that end during an outage are not shed | Limit where only an absent site knows of the end. The rest is open as [OU6](ou6-ended-request-is-shed.md) |
| 20 | Silence never restores load | Text: it omitted `absent_hold_timeout_ms`, which exists to do that, and is off by default |
| 21 | `GridpactNoDecisions` means 2 s, but waited 15 s more | Code: the rule no longer waits, so one scrape during such a stall raises it. Its test now requires the alert at the first evaluation |
| 22 | The audit's `hold` lacks the assumptions about disks | Text: the check stays strict, and its page says so |
