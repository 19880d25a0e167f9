# Reading users' files

A 16 kB file, `link: {a,a,a,...}` with 8,000 keys, ran out of 2 GiB. The YAML library's decoder compares every pair of keys
and formats an error for each equal pair: 32 million strings. The same decoder reads `0100` as 64, and does not tell a
custom type which key it is decoding.

| Option | Outcome |
|---|---|
| Check the tree first, then let the library decode | Not built. Scenarios did this in the other order. It needs two walks that must agree, and leaves the octal numbers. |
| Another YAML library | Not tried. Version 1 files must parse as before. |
| Let the library parse, and decode the tree ourselves | Chosen. One reflective walk, shared by cluster files and scenarios. It has to implement `<<` itself. |

## What else the limits found

Every kind of file went through its command under 2 GiB and 20 s, on a shared 32-core host. Peak resident memory:

| Input | With only the new decoder | Now |
|---|---|---|
| 8,000 repeated keys | 0.06 s, 18 MB | The same |
| 499,000 keys, just inside the limit | 0.8 s, 207 MB | The same |
| 8 MiB of `%TAG` lines; the parser is quadratic in them | Over 20 s | Refused above 16 |
| 8 MiB of keys between comments | 2.4 s, 691 MB | Comments count towards the limit; 1.1 s and 292 MB just inside it |
| 50,000 aliased link overrides, each of 10,000 random controllers | Over 20 s | Refused above 10,000; the draw is no longer quadratic |
| Inventory of invalid UTF-8, which triples when decoded | 4.3 s, 1,153 MB at 64 MiB | 1.3 s, 231 MB at the new limit of 16 MiB |
| Inventory of "Total" rows | 16.8 s | Refused above 10,000 |
| History whose header is 60 MB of JSON | Out of memory | Refused above 4 MiB; 1.4 s and 348 MB just inside |
| A named pipe without a writer | | Reads as empty. A blocking open would never return |
| Proposal file of 64 MiB, 11 million equal rows | 7.2 s, 836 MB | 9.3 s, 763 MB: the worst case left |

A valid scenario can still ask for more work than anyone will wait for: 60,000 faults on 100 controllers in each slot took over 20 s.
A limit on alias expansion in proportion to the file would not help, because 1 MiB holds 15,000 such faults without aliases.

## Numbers

The first plan was to read `1.500` as 1500 wherever only an integer fits. That turns a load of 1.5 kW into 1,500 without a
message. Taking the decimal mark from the separator was also dropped, for semicolons: not every such file has decimal commas.
So only a comma-separated file implies a mark, and even there `12.000` kW is refused, because watts are less likely than thousands.

Exponents were first refused in integers, since a spreadsheet rounds them to the column's width. They are what the file says, though,
and `1e6` is an ordinary thing to type.

A row is skipped as a total only if it is labelled as one and is not valid data, so a substation named "Total" stays.
