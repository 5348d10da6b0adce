# Import stored a wrong key from concatenated CSV files

Status: fixed
Scripts: python/import-concatenated-csv

- **Found by:** a model tester.
- **Symptom:** a later byte order mark became part of a key, and a second header in another letter case or order became a row.
- **Cause:** only an identical header was recognized.
- **Fix:** an unquoted byte order mark is refused, and so is any row that would be accepted as the header. Stripping the mark lost: the parser has then misread a quote after it.
- **Test:** `end_to_end/transfer/formats.rs`, `malformed_or_ambiguous_files_are_refused_and_nothing_is_written`.
