# A CSV title without its closing quote hides the rows before a repeated header

Status: fixed
Scripts: none

- **Found by:** a model tester, as a lead. The fixing model found the second form by reading.
- **Symptom:** In two concatenated files, `import` exited with 0 without the first file's rows, if its title lacked a quote and its last row ended with one, or if it had another delimiter.
- **Cause:** Every record of one field before the header counts as a title, and was skipped unread.
- **Fix:** A title is refused if one of its lines is a header under any delimiter.
- **Test:** `a_title_that_hides_a_header_and_its_rows_is_refused` in `end_to_end/transfer/formats.rs`.
