# Permanent feeder IDs, and unknown columns

## The problem

Inhibits were keyed by site, point and name. After a rename, a new point or the removal of a site, a controller had to guess
which breaker was which, and inhibited whatever could be a moved feeder (N734, N931, N933, N1103). A register of inhibits needs a key that survives those changes.

Three constraints shaped the key:

- A stored configuration is never rewritten, because votes name it by its hash. So the tables of f25f110d need IDs without a conversion.
- An unchanged cluster file must still encode to its stored first epoch.
- The engine does not read the names, and the simulator has none.

## Options

| Option | Why not |
|---|---|
| The default ID is the first `site/feeder` name, as first designed | The engine would have to decode the names of every old record: up to 100,000, on the event loop. Storing the IDs of new tables instead adds 1.07 MB of the 4 MB that a configuration may have (derived) |
| Numbers from a counter | The cluster file would have to carry the counter and the numbers. A file and its epoch could then disagree on who has an inhibit |
| Default labels such as `3/0` | Spreadsheets turn them into dates |
| **The default ID is the first site and point, written `s3p0`; any other label is hashed to 63 bits** | Chosen |

The number is a pure function of the label, so there is no allocation state. A table in which every feeder has its default ID is stored exactly as before.
Two of 100,000 labels collide with a probability of 5 in 10^10 (derived), and validation then refuses the table as having a repeated ID.

## Rows without an ID

A row without an ID continues the feeder with its site and name, or else with its site and point. The name comes first, because swapping two points
must not swap two inhibits. A new feeder never gets an ID of the table in force, so it gets a suffix if its point was vacated in the same change.
A model tester moved an inhibited feeder without its ID, and gave its point to a new feeder. That read as a rename, so the inhibit stayed with the point.
A point is therefore not matched if its feeder's name is new at another site. The ID then leaves the table, which is refused only while it is inhibited.

The first plan omitted the column from cluster files while all IDs are default ones. That is wrong: `config apply` resolves the IDs and sends a rendered
file, which the controller resolves again. A stated default ID would have read as absent, and been replaced by the ID of the row's name. The second plan stated every ID in every file. An existing test
then failed that adds a feeder by copying a row of the cluster file, as users' scripts can. So only the file that `config apply` sends always has the column.

## Unknown columns

A spreadsheet's column "Protected" was ignored with a warning, so protected feeders could be shed. Only headers that contained "exempt" were refused.

| Option | Result |
|---|---|
| A longer list of refused headers | Misses "Life support", "Critical" and every other language |
| Refuse every unknown column | Safe, but breaks tables with a column of notes |
| **Read `protected`; accept a short list of descriptive headers with a warning; refuse the rest unless `--ignore-column` names them** | Chosen. A header that nobody anticipated fails safe |

A model tester then found that a column with values under an empty header, as merged cells leave it, was still ignored. It now counts as unknown.
A column of notes can still say "never shed" in words. The warning names it.
