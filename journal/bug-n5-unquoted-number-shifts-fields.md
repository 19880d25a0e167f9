# N5: an unquoted `12,000` shifted an inventory row

- **Found by** a model tester of the operator's tools.
- **Symptom:** before an empty cap, it became a load of 12 kW and a cap of 0.
- **Cause:** trailing empty fields were removed before the fields were counted.
- **Fix:** they count if a number in the row is followed by a comma and a digit. A value with a unit that is followed by a field such as `000` is refused too, because a row that omits its last comma has the right count.
- **Tests:** `TestErrorsNameTheCause`; repro/operator/inventory_extra_field_shifts_load.py.

Counting every trailing field would refuse harmless trailing separators. `12,500` as the last two fields of a complete row is valid CSV for two values, and is read as those.
One user means 12,500 kW and omits the empty cap; another means 12 kW with a cap of 500. Their files are equal, so refusing one refuses both: `TestKnownIssueUnquotedThousandsSeparatorFillsTwoFields`.

**Cost,** derived from the fix and not measured: a row with surplus empty fields is refused if it has a number followed by a comma and a digit, even if those were meant as two values.
