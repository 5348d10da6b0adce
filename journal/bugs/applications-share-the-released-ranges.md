# One application can use up a store's released ranges

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, by reading, and the fix of [the early expiry](foreign-releases-expire-ordered-ids.md).
- **Symptom:** Under access rules, 250,000 releases that do not touch make every application's new range get `OVERLOADED`, so their outcomes take space. Ranges of ordered IDs go after two days, and others never. 25,000 of them also shorten every resolver's time from `--ordered-id-retention` to two days.
- **Cause:** A range has no owner, and a store has one limit and one watermark.
- **Why the [shares of snapshots](snapshot-holds-delay-other-applications.md) do not carry over:** A share needs the owner of each range, and only a claim names one. An application keeps only its latest 10,000 claims of finished series, so one that releases a range in each of 250,000 series never counts as having more than that. Keeping a claim for as long as its range would apply the limit of 100,000 claims to applications that start many processes, and refuse their branches instead of their releases. This is by reading; nothing was built.
- **Left to try:** An owner number in each release record and each range of a checkpoint, and a watermark for each application.
- **Test:** `releases_of_another_application_leave_room_for_ranges` in `crates/xalog-engine/tests/engine/xid_claims.rs` is expected to fail.
