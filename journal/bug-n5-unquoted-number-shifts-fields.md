# N5: an unquoted `12,000` shifted an inventory row

- **Found by** a model tester of the operator's tools.
- **Symptom:** before an empty cap, it became a load of 12 kW and a cap of 0.
- **Cause:** trailing empty fields were removed before the fields were counted.
- **Fix:** they count if a number in the row is followed by a comma and a digit. A value with a unit that is followed by a field such as `000` is refused too, because a row that omits its last comma has the right count.
- **Tests:** `TestErrorsNameTheCause`; repro/operator/inventory_extra_field_shifts_load.py.

Counting every trailing field would refuse harmless trailing separators.

**Second fix:** `12,500` still fitted if its row omitted an empty field. A short row shows that the file's author omits fields, so such a file is now refused if a load or a cap and the next field
can be one number. That also refuses an intended `500,800` there, until every row has all its fields. The test is `TestUnquotedThousandsSeparatorIsRefusedIfRowsOmitFields`.

A model tester showed that this first also refused quoted or spaced fields, and missed a second field under no header. Both are fixed.

**Third fix:** a rate such as `155,520` was still misread in such a file. The same rule would refuse ordinary rows, such as a rate and a budget of `512,128`, so a rate needs more evidence:
its row is longer than every row without such a pair, the shift reaches a load or a cap, and the next column is no count.
`TestUnquotedThousandsSeparatorInARateIsRefusedIfItsRowIsTheLongest` has four refused and seven accepted files. It also refuses an intended `512,800,9000` if only such rows have a cap, until every row has all its fields.

Without that evidence, one user means 155,520 kbit/s and 9,000 kW, and another 155 kbit/s, 520 kW and a cap of 9,000. Their files are equal, and the second has rows of ordinary length:
`TestKnownIssueUnquotedThousandsSeparatorSplitsARate`.

Two inventories were also read in 131 variants of separators, encodings, layouts and number formats. None was misread, and each of the 34 refusals named its cause.

If every row has the right count, the file is valid CSV, as a spreadsheet exports it. One user means 12,500 kW and omits only that row's empty cap; another means 12 kW with a cap of 500.
Their files are equal, so refusing one refuses both: `TestKnownIssueUnquotedThousandsSeparatorFillsTwoFields`.

**Cost,** derived from the fix and not measured: a row with surplus empty fields is refused if it has a number followed by a comma and a digit, even if those were meant as two values.
