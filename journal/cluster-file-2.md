# Cluster file version 2

Each controller needs its own link, and the file must stay cheap for 1,000 sites.

| Option for links | Outcome |
|---|---|
| Six keys on each controller | Not built. It doubles the parsed values, and a change of carrier edits hundreds of lines. |
| Ranges of ids, as in scenarios | Not built. Real links do not follow ids. |
| A default link and named classes | Chosen. A link without a name gets one from its figures, so that a diff does not renumber the others. |

`go test ./internal/config -bench Load`, 1,000 controllers, on a shared host: 13.4 ms and 2.9 MB for version 1 before, 13.2 ms and
2.8 MB now, and 22.6 ms and 4.4 MB with a class, a load and a cap on each line.

**The committee is required in version 2.** If it were derived, editing one link could move it, and new acceptors would vote
without the old ones' promises. For the same reason a version 1 file may not have the new keys. The rule for whether links
can carry a committee is not part of loading: version 1 allowed 32 kbit/s, and the lab runs links below the rule on purpose.

The first choice of the committee looked only at rate and delay, so a fast link with a budget of 16 was chosen, and the network was
then refused although another committee existed. Links that fail the rule now sort last.

**Canonical encoding.** The YAML text depends on the library's quoting and is large for a 64 kbit/s link, and a compressor's output can change
with its version. Varints with a shared name prefix take 12.2 kB for 1,000 equal loopback controllers, and 17.7 kB with classes,
loads and caps. The decoder encodes its result again and compares, which refuses every second spelling without a rule for each.
