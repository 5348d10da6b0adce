# One damaged byte in a segment's first header makes a feed report the whole segment as expired

Status: fixed
Scripts: history/damaged-header-reported-as-expired

- **Found by:** a model tester, on real processes.
- **Symptom:** The first header of a head segment was damaged. A feed that resumed at a later, intact batch of it got `HISTORY_EXPIRED`.
- **Cause:** The search left out each segment without a header at offset 0, and took every gap for an expiry.
- **Fix:** It uses a listed segment's first readable header. A record behind a damaged header of a listed segment, at any offset, gets `DATA_CORRUPTED` with the file's name.
- **Test:** `a_damaged_header_hides_no_later_commit_and_is_not_reported_as_expired` in `xalog-simulation/tests/simulation/change_feed.rs`.
