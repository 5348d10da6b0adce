# Import dropped rows and altered values when text followed a closing quote

Status: fixed
Scripts: python/import-stray-quote

- **Found by:** a model tester.
- **Symptom:** a missing quote swallowed later rows, and backslash-escaped quotes and PostgreSQL's text format were stored wrongly, with status 0.
- **Cause:** the `csv` crate accepts any input, and has no strict mode.
- **Fix:** each record is compared with its bytes, which also replaces the end marker. Unquoted backslash escapes in tab-separated files need `--format csv`. A missing quote that a later one closes at the end of a field is valid CSV, and needed [another rule](csv-import-joins-rows.md).
- **Test:** `end_to_end/transfer/formats.rs`, `malformed_or_ambiguous_files_are_refused_and_nothing_is_written`.
