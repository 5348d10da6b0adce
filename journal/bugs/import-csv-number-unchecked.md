# CSV import stored decimal and large numbers, `NULL` and a total row without a word

Status: fixed
Scripts: python/import-csv-number-unchecked (K24)

- **Found by:** a model tester.
- **Symptom:** `12000.00` was stored as text that also reads as a counter. `NULL` became an empty value, and a spreadsheet's total became a row.
- **Cause:** only a 64-bit integer counted as ambiguous.
- **Fix:** any number needs `--value-type`, and so does `NULL` where the file shows it: as `\N`, or as an empty field beside `""`. A last row labelled as a total needs a quoted key. A file with unquoted empty fields only does not say which are `NULL`, so they stay empty values.
- **Test:** `end_to_end/transfer/formats.rs`, `malformed_or_ambiguous_files_are_refused_and_nothing_is_written`.
