# A CSV import joins rows silently if a later quote closes a missing one

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** After a missing quote, a later field that ended with one joined the rows between them into one value. `NULL` of `psql --csv` became an empty value. Both exited with 0.
- **Cause:** Both files are valid CSV. [An earlier fix](import-stray-quote.md) concluded that they cannot be detected, but they are ambiguous, and that can be.
- **Fix:** A field of several lines is refused if its first and its last line would each complete a row, unless `--format csv` is passed. An empty value without quotes needs `--value-type`, as a number does. [Hexadecimal values](csv-stores-null-bytea.md) were missed at first. [So were other files](csv-import-joins-rows-before-key.md), whose fix replaced the flag.
- **Cost:** A flag for a file with an empty cell, or with a value whose last line has the delimiter.
- **Changed tests:** Three accepted files in `formats.rs` now quote their empty value, and one expected message has changed.
- **Test:** `malformed_or_ambiguous_files_are_refused_and_nothing_is_written` and `quotes_and_flags_resolve_an_ambiguous_field` in `end_to_end/transfer/formats.rs`.
