# N5: an unquoted `12,000` shifted an inventory row

- **Found by** a model tester of the operator's tools.
- **Symptom:** before an empty cap, it became a load of 12 kW and a cap of 0.
- **Cause:** trailing empty fields were removed before the fields were counted.
- **Fix:** they count if a number in the row is followed by a comma and a digit. A value with a unit that is followed by a field such as `000` is refused too, because a row that omits its last comma has the right count.
- **Tests:** `TestErrorsNameTheCause`; repro/configuration/inventory_extra_field_shifts_load.py.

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

## Fourth fix: refuse, with an option

The earlier fixes took "two users write equal files" as a reason to choose one reading. It is a reason to ask. What was missing was an answer that a spreadsheet's user can give without editing rows: `--strict-csv`.

| Option | Result |
|---|---|
| Refuse every adjacent pair that looks like one number | No misread, but it refuses an ordinary export with a rate and a budget of `512,128` |
| Keep the rules about the longest row and the next column | Both expected failures stay |
| **Refuse unless the file shows that its author writes every field** | Chosen. Both expected failures are refused with the line, the text, the column and the evidence |

One short row now makes any such pair ambiguous. For a load or a cap, which users mostly write with separators, so does an empty last field, or a pair in every row. The last case had been missed: a list of `12,500` and `9,250`
under a header with an unused cap was read as 12 and 9 kW. Seven test files that were accepted are now refused.

Two inventories in 133 variants: 34 refusals, and no misread. Six refusals hid their cause: a line of text below the table, a unit that does not fit its column, and full-width digits. The first two now name it, and the digits are read.

## The limit

`name,address,zone,sheddable_kw,proposal_cap_kw`, with the rows `a,::1,z,12,500` and `b,::2,z,1,1`. One author means 12,500 kW and omits only that row's cap; the other is a spreadsheet that exports 12 kW and a cap of 500.
The bytes are equal, and nothing in them deviates from RFC 4180, so the file is read as that standard says.
