# W12: ambiguous input was accepted silently

- **Found by** model testers of the operator's tools and of the clients.
- **Symptom:** in a comma-separated inventory in MW, `"1,250"` beside `"12,5"` became 1,250,000 kW. `PUT /v1/proposal?slot_count=40` stood for one slot.
- **Cause:** such a file always had a decimal point by default. Only commands refused a query.
- **Fix:** `1,250` is refused in a unit above the column's own, and in any file in which another number has a decimal comma. The error names the lines and `--decimal-mark`. Proposals and withdrawals refuse a query, and a withdrawal refuses keys in its body.
- **Tests:** `TestNumbersUnitsAndTotals`, `TestInvalidProposalIsRefused`.

Inferring the mark from the other rows would be a guess for a file that was merged from two sources. Looking only at the other rows would miss a column in which every value has three decimals.

Afterwards, 133 generated variants of two inventories (separators, encodings, number formats, stray rows) gave no silent misreading.

**Cost,** derived from the fix and not measured: an inventory in which `1,250` is ambiguous needs `--decimal-mark`, and a client that sent an ignored query is refused.
