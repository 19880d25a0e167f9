# The record of outputs

## Problem

After a cut, an export said `decided, 60000` for slots in which the site had held 0 kW. A day's export took 13 to 22 s.

## What to store

| Option | Assessment |
|---|---|
| The output in each history cell | A cut-off site writes no cells, which is the case that matters. |
| One log with an index by time | Clocks step, and devices without a battery start in 1970. |
| **Entries with the whole state, in files numbered by creation and named by time** | No index; a clock step starts a new file; retention follows the segments. |

"The last entry at or before the time" was the first rule for a query. One start in 1970 would make that entry the answer for all later times, and a jump of 8 hours would
extend an output over them. Each entry now covers only the time until the next *recorded* one, and nothing if that is earlier or over 60 s later. A heartbeat every 30 s makes
the limit possible. A killed process writes no last entry, so the next start, or a reader, derives one from the arrival time of the last decision.

## Export speed

The old export had two limits: the rate limit (7 s a day), and about 130 MB of JSON objects. A binary format would be fastest, but would need its own parser and
would be useless with curl. Rows of integers in JSON, with shared lists, are a quarter of the size. The client fetches two pages ahead.

| Step | CSV of a day, rare changes / a change in every slot |
|---|---|
| Rows, prefetching, cached escapes and lists (not measured separately) | 1.3 to 1.5 s / 3.4 to 3.5 s |
| Times of spans as integers, and no decoding of neighbouring journal files | 1.6 to 1.7 s / 2.4 to 2.6 s |

The second column is bound by the controller's half core, the first by the client's formatting; its rise is within the noise of the loaded host.
JSON output stays at about 3 s, in the standard encoder.

The first explanation of late slots blamed every round above 1. A fault-free decision is announced in round 2, which a run on real processes showed.
