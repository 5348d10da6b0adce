# A CSV header without its closing quote swallows all rows if the next quote is in the last row

Status: fixed
Scripts: exchanges/csv-header-swallows-all-rows

- **Found by:** a model tester, on real processes, as what remains of [an earlier case](csv-header-swallows-rows.md). 0.3.0 has it too.
- **Symptom:** `import` prints "imported 0 rows" and exits with 0, if that quote precedes the last column.
- **Cause:** `check_no_joined_rows` compares with the header's number of fields, which includes those after the stray quote.
- **Fix:** A header with a line end in a name is refused if no row follows. A row that follows has fewer fields than such a header, and was refused already.
- **Cost:** A file without rows whose header has a name of several lines needs `--format multiline-csv`.
- **Test:** `a_header_that_has_joined_every_row_is_refused` in `end_to_end/transfer/formats.rs`.
