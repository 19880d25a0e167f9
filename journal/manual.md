# A manual that an operator can follow

## Problem

A model reader, in the role of a utility's engineer, could follow Getting started, Wiring and Modbus, but could not sign off Policy or Feeders.
Each fix had added its rare case beside the rule that it qualified. No page said what to do in an emergency, and the changelog listed every fixed bug,
many of them in mechanisms that are gone.

## Options

| Option | Result |
|---|---|
| Delete the rare cases | Rejected. They are limits that still hold, and tests cite them |
| Move them to the end of the same page | Rejected. Whoever signs a page off has to read all of it |
| Move whole sections into a reference | Rejected. Over 100 links and comments name those sections, and each section also has a usual case |
| **Keep the headings with the usual case, and move the rest to `docs/reference`** | Chosen. Each page begins with four or five rules |

| Page, in words | Before | After | Its reference |
|---|--:|--:|--:|
| Policy | 3,230 | 1,730 | 1,980 |
| Feeders | 3,240 | 1,720 | 2,160 |
| Wiring | 2,210 | 1,800 | 500 |
| Changelog | 12,500 | 6,760 | |

So the manual's total has grown, except in the changelog. The states of a feeder stand twice: by what an operator does, and by their transitions.

## Checks

A script listed each name in code font, and each quantity, that the old pages had and that no page has now. Its 20 finds were earlier figures, removed mechanisms, other spellings, or commands and flags that `--help` lists.
It cannot find a lost sentence without such a token, or one whose number occurs elsewhere.

The commands for an inventory, orders by area, a lost disk, a lost zone and a mass loss ran once, on 40 real processes over loopback. The console examples of the commissioning page are from that run.
The steps for a new host, and for installation, come from the existing pages, and were not run again.

A model-labelled review by a second reader compared the old and new text, and ran most commands of the new pages on six real processes over loopback.
It restored cut warnings (a failed breaker keeps its `open`; a move needs the feeder's `id`) and the clients' rule for redirects. It corrected three procedures:
the disk's steps waited for `live and armed` before `maintenance off`, the host's steps led to `resume`, and commissioning combined feeders with load groups, which `init` refuses.
It ran no installation, no start of a new host, no mass loss and no cluster with feeders. The changelog's cut entries were checked against the other pages by keyword only.

## What remains

- No reader who has only the manual has tried the new pages, and CI does not run their examples.
- Configuration, Deployment and the API still mix rare cases with the usual ones.
- Most benchmarks are of earlier commits, and the time to shed has no plot.
