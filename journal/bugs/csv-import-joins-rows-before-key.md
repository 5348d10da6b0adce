# A CSV import still joins rows if the value precedes the key, or with `--format csv`

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, while it checked [the first fix](csv-import-joins-rows.md).
- **Symptom:** Under the header `value,key`, the text `"l1\nl2,a\npipe 12",b` lacks a quote after `l2`, and becomes one row with status 0. `--format csv` disables the check for every file.
- **Cause:** The file is valid CSV, and the check looks only at a field's first and last line.
- **Tried:** Nothing further. Refusing every field with a line break and the delimiter would need a flag for ordinary addresses.
- **Test:** `a_missing_quote_after_a_value_of_several_lines_joins_no_rows` in `end_to_end/transfer/formats.rs`, expected to fail.
