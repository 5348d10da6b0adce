# The cleaner left a segment for up to six hours after a transient read error

Status: fixed
Scripts: none

- **Found by:** a model, by reading.
- **Symptom:** After a failed read of a victim, the cleaner skipped that segment, also on `xalog clean`. A short burst of `EIO` could do so for every segment with dead data, whose space then stayed used. Nothing was lost.
- **Cause:** A failed read marked the segment as damaged, and only the next scrub, a restart or the cleaning of that segment by name removed the mark.
- **Fix:** The mark of a failed read ends after 10 s. The delay doubles with each failure in that segment, so a bad sector is read rarely.
- **Test:** `crates/xalog-engine/tests/engine/read_errors.rs`, `the_cleaner_returns_to_victims_whose_reads_have_failed`.
