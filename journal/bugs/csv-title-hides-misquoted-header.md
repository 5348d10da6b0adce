# A CSV import skips a first file with another delimiter if its header lacks a quote

Status: fixed
Scripts: none

- **Found by:** a model tester that reviewed [the check of titles](csv-title-hides-rows.md), on real processes.
- **Symptom:** A file that starts with `key;"value;note` and its rows, followed by a file with commas, was imported with status 0 without the first file's rows.
- **Cause:** The check parsed each line with its quotes, so the second name was `value;note`, and the line counted as a title.
- **Fix:** It also tries the line without its quotes.
- **Test:** `a_title_that_hides_a_header_and_its_rows_is_refused` in `end_to_end/transfer/formats.rs`.
