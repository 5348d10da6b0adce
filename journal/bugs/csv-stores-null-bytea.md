# A CSV import stores `NULL` of a `bytea` column as an empty value

Status: fixed
Scripts: dates/csv-stores-null-bytea

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** With `--value-type hex` or a `value_hex` column, a `NULL` of `psql --csv` became an empty value, with status 0.
- **Cause:** [The check for `NULL`](csv-import-joins-rows.md) skipped hexadecimal values.
- **Fix:** An empty hexadecimal value without quotes is refused. PostgreSQL writes an empty one as `\x`, which the error names.
- **Test:** `null_of_a_bytea_column_is_refused` in `end_to_end/transfer/formats.rs`.
