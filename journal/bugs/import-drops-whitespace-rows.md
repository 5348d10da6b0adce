# `import` silently drops a CSV row whose key and value are whitespace

Status: fixed
Scripts: none

- **Found by:** a model's reading of the code; reproduced on real processes.
- **Symptom:** The row `" "," "` is not stored, and `import` exits with 0.
- **Cause:** A row counted as blank if all of its fields were whitespace, quoted or not.
- **Fix:** Only a blank line or a row of empty fields is skipped. A row of whitespace is stored if its key is quoted, and refused otherwise, because it may be padding or data. Cost: a file with a row such as ` , ` now gets status 2.
- **Test:** `end_to_end/transfer/formats.rs`, `a_row_of_whitespace_is_stored_if_its_key_is_quoted_and_refused_otherwise`.
