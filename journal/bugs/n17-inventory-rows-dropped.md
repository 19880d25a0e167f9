# N17: rows of an inventory were dropped silently

- **Found by** a model tester of the operator's tools.
- **Symptom:** in a sheet that was sorted with its header, the rows above the header were skipped. `config apply` removed their sites, and a hold of 20,000 kW ended. Two stray quotes in an ignored column hid the rows between them too.
- **Cause:** any line above the header was a title, and the content of an ignored column was never examined.
- **Fix:** a line with an IP address in the address column is a data row. One above the header, or a second one within a record, is refused.
- **Tests:** `TestNoRowIsTakenForATitleOrANote`; repro/configuration/sorted_inventory_removes_sites.py.

The first fix missed two adjacent rows that start with `",`. The line break is then the last character of the quoted field, and the record was trimmed before the check. The check now reads the untrimmed record (`TestStrayQuotesBeforeTheAddressHideNoRow`).

Running the whole row parser on title lines would miss a row with a typo. A warning would come after the removal. The lab's proposal files have no value that only data can have, and are not checked.

**Cost,** derived from the fix and not measured: a title or a multi-line note with an IP address in the address column is refused. A running controller is unaffected.
