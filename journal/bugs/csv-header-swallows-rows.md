# A CSV header that lacks a closing quote swallows the following rows

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, while it checked [an earlier fix](csv-import-joins-rows-before-key.md).
- **Symptom:** With the header `key,value,"note`, `--value-column`, and a later row that ended with a quote, `import` exited with 0 without the rows up to that one.
- **Cause:** Only the rows were checked for a missing quote.
- **Fix:** The header has the same check.
- **Cost:** A column name whose last line could be a whole row needs `--format multiline-csv`.
- **Test:** `a_missing_quote_in_the_header_drops_no_rows` in `end_to_end/transfer/formats.rs`.
