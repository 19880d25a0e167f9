# BR2: an outdated table ended an exemption, and a spreadsheet moved every point

Found by model testers of the operator's tools and the field interfaces, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| An old copy of the table with new loads was accepted, and a hospital was shed | The check for undone changes compared a feeder's three fields as one text | It compares each field, and each element of a list. A removed feeder that returns counts too, and so does any end of an exemption that a change has made |
| The names 01 and 02 were saved as 1 and 2. All feeders got new points, so no wired breaker opened | A row without a point and with an unknown name was a new feeder | A table that removes a site's feeder and adds one must state the new one's point |
| A site's rows were deleted and added again, in another order than their points. A hospital's register read `open` | The same | A feeder that returns gets its last point from the earlier epochs, and no new one gets that point |

**Tests:** `TestFeederThatReturnsHasItsFormerPoint`, `readded_feeders_swap_points`; `TestOutdatedFileIsRefusedIfItUndoesPartOfAValue`, `TestUpdatedFeederTableKeepsPoints`; `outdated_feeder_table_reverts_exemption` and
`spreadsheet_feeder_names_move_points` in repro/feeders.

**Cost:** more refusals. A table states no epoch, so ending an exemption on purpose needs `--base-epoch`. That holds for the path that has made it too: a model tester of the first fix saved an old copy there (`outdated_table_at_same_path_ends_exemption`).

Matching names by their numeric value was rejected: it would miss dates and corrected spellings, and 1.1 and 1.10 can be two feeders.
