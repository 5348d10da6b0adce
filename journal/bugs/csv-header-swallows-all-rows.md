# A CSV header without its closing quote swallows all rows if the next quote is in the last row

Status: open
Rank: 4
Scripts: exchanges/csv-header-swallows-all-rows

- **Found by:** a model tester, on real processes, as what remains of [an earlier case](csv-header-swallows-rows.md). 0.3.0 has it too.
- **Symptom:** `import` prints "imported 0 rows" and exits with 0, if that quote precedes the last column.
- **Cause:** `check_no_joined_rows` compares with the header's number of fields, which includes those after the stray quote.
- **Left to try:** Refuse a header with a line end in a name if no row follows. No fix has been tried.
- **Test:** [`reproductions/exchanges/csv-header-swallows-all-rows`](../../reproductions/exchanges/csv-header-swallows-all-rows/run), which is expected to fail.
