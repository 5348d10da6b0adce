# A CSV import still joins rows if the value precedes the key, or with `--format csv`

Status: fixed
Scripts: none

- **Found by:** a model tester, while it checked [the first fix](csv-import-joins-rows.md).
- **Symptom:** Under the header `value,key`, the text `"l1\nl2,a\npipe 12",b` lacks a quote after `l2`, and became one row with status 0. `--format csv` disabled the check for every file.
- **Cause:** The file is valid CSV, and the check looked only at a field's first and last line.
- **Fix:** A field is refused if any line before its last could end a row, and the last could start one. Only `--format multiline-csv` accepts it. That is a format and not a flag, because the progress file hashes the flags, so a new one would restart the imports of 0.3.0.
- **Cost:** With the value first, an address that has the delimiter before its last line needs that format.
- **Changed test:** `quotes_and_flags_resolve_an_ambiguous_field` passes the new format.
- **Test:** `a_missing_quote_after_a_value_of_several_lines_joins_no_rows` in `end_to_end/transfer/formats.rs`.
