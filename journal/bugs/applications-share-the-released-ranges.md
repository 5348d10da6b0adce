# One application can use up a store's released ranges

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, by reading, and the fix of [the early expiry](foreign-releases-expire-ordered-ids.md).
- **Symptom:** Under access rules, 250,000 releases that do not touch make every application's new range get `OVERLOADED`, so their outcomes take space. Ranges of ordered IDs go after two days, and others never. 25,000 of them also shorten every resolver's time from `--ordered-id-retention` to two days.
- **Cause:** A range has no owner, and a store has one limit and one watermark.
- **Left to try:** Count ranges by the claim of their series, make a release claim its series, and keep a watermark for each application.
- **Test:** `releases_of_another_application_leave_room_for_ranges` in `crates/xalog-engine/tests/engine/xid_claims.rs` is expected to fail.
